# 174: SQLite kept an `INSERT` that had failed

**How it showed.** A read-only reader inserted into a temporary table with an `AFTER` trigger, beside `:memory:`, and a writer came. The `INSERT` failed as interrupted, and `COMMIT` kept its row.

**Cause.** SQLite traces each trigger's start as the statement's. So the trace of [154](154-sqlite-lost-read-lock.md) marked the write again, and the progress handler's next call came after the write had ended.
Its refusal changed only the result code.

**Fix.** No SQL statement that writes is marked any more. It is left to its commit. A query that it runs can still interrupt it, but that is before its end, and rolls the transaction back.
Where that rollback would ruin a file with `journal_mode = OFF`, such a query is not stopped.

Marking only a write's own start was not built. SQLite's interface has no sure way to tell that from the start of a foreign key's action.

**Tests.** `an_overtaken_write_with_a_trigger_stands_only_if_it_succeeds` and `an_overtaken_write_ruins_no_file_without_a_journal` failed before. In the second, the file failed its integrity check.

**Cost.** A write can again read such a database after a lost lock. That case of 154 is open again.

Found by: a separate check of the fix of 154.
