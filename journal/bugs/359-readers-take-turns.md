# Beside a journal that cannot be rolled back, SQLite's readers take turns

**How it showed.** One disk filled in a transaction, and the lock's block was not on it. While one reader was in a transaction, another's `SELECT` failed with `database is locked`, with no writer. No row was wrong.

**Cause.** A reader that can write its lock finds the journal, and SQLite takes the exclusive lock to roll it back. Only a write that finds no room shows that it should read the journal's pages instead, as in
[521](521-read-only.md).

**Not fixed.** A reader could turn to the journal's pages whenever another holds a shared lock. But readers meet in that way after any writer's crash, where the rollback is due, and a transaction
that reads the journal's pages fails its writes as if the disk were full. The control block would have to say that a rollback has failed. This was judged from the code, and not built.

Nor would it be safe alone. If the writer died before its exclusive lock, the other holder may be a reader from before, which can go on to write a journal of its own. The first would then read that
at the old one's offsets. Today's exclusive lock is what rules such a holder out. So the wait was kept, rather than risk a wrong row.

**Test.** `two_read_at_once_beside_a_journal_that_cannot_be_rolled_back` in `tests/sqlite/read_only.rs` is expected to fail.

Found by: a separate check of the fix for 521.

**Since closed** by [snapshots](701-sqlite-snapshots.md): the reader copies the journal and gives up its lock.
