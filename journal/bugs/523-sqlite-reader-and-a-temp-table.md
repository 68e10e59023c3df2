# 523: a read-only SQLite reader could not commit to a temporary table

**How it showed.** With a read-only credential, a transaction copied rows to a temporary table. A writer committed after its last page, and its `COMMIT` failed with "constraint failed".

**Cause.** The commit hook of [154](154-sqlite-lost-read-lock.md) took any writer that had come for a lost lock.

**Fix.** If only `temp` is written, the hook lets such a reader commit. Each of its pages was confirmed as it was read, and no other connection sees the result,
so the transaction comes before the writer's. A commit to an attached database is still refused, and so is any by a holder that has lost a real lock.

**Test.** `a_writer_that_comes_after_its_last_page_lets_it_commit_to_a_temporary_table` failed before.

**Cost.** None.

Found by: a separate check of the fix.
