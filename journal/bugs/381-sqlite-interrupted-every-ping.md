# 381: SQLite interrupted every `SELECT 1` after a commit had failed in a reset

**How it showed.** An `INSERT ... RETURNING` into a full-text table lost its lock, and its cursor was closed. From then on `SELECT 1` was interrupted each time.

**Cause.** The fix of [169](169-sqlite-old-answer-after-a-failed-commit.md) interrupts a statement that starts in the leftover transaction, and took any query's end to end that. One that reads no database does not.

**Fix.** The leftover transaction is ended after any statement, so only the first is interrupted.

**What failed.** At first a query that can name no table was let through. A separate check showed that a function in it could then read an old header.

**Test.** `a_query_of_no_table_runs_after_a_commit_has_failed_in_a_reset` failed before.

**Cost.** None measured.

**Left.** Until a statement has run, a table that another has made is not found. That is listed under 169.

Found by: a separate check of the fix of 169.
