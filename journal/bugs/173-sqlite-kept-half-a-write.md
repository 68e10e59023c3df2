# 173: SQLite committed half of a statement that had failed

**How it showed.** A read-only reader copied a full-text table into a temporary one, and a writer came. The `INSERT` failed, and `COMMIT` kept its first rows.

**Cause.** Beside a running statement, the trace of [154](154-sqlite-lost-read-lock.md) expired the statements. The table's inner query then failed with `SQLITE_ABORT`, for which SQLite undoes only a statement that has a journal. This one had none.

**Fix.** A query inside a write is interrupted, which rolls the transaction back.

**Test.** `a_write_that_a_writer_overtakes_is_not_left_half_done` failed before.

**Cost.** Such a reader loses its whole transaction.

Found by: a separate check's reading of the fix of 154.
