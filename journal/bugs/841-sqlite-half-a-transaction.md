# 841: SQLite committed half a transaction

**How it showed.** After a pause, an outage, an expired credential or damage, balances summed to 250 of 200 with no error.

**Cause.** An I/O error in one of SQLite's own inner statements rolls the transaction back, and some callers drop it.

**Fix.** An error ends the connection (`ffi/fatal.rs`): each later call fails, and a limit on the length of SQL refuses what makes no call. Inside a write the code is `SQLITE_ABORT`, so SQLite does not roll back unseen, and the commit fails. An outage that would end the connection is waited out. This replaces the stale mark and the special case for `integrity_check`. An interrupt alone was judged too weak, as SQLite clears it between inner statements.

**Cost.** Programs must reopen after such an error. SQLite words later errors as "too big", at times as a malformed schema.

**Test.** The review's five scripts, `tests/sqlite/failed_commit.py`, and `sqlite_woken_writer_commits_half_a_transaction.py`.

Found by an independent review of 0.4.0, whose case is listed under this number.

## A failed `RELEASE`

**Found by** a look into a backup that hung after a frozen writer's savepoint.

**How it showed.** The `RELEASE` that was to commit failed for a lost lock. SQLite said that the transaction was still open, and a second `RELEASE` succeeded, with nothing stored.

**Cause.** A failed commit was taken to end its transaction, and so left the connection usable. But after a failed `RELEASE` SQLite turns autocommit off again, though it has rolled back.

**Fix.** That failure ends the connection, and an ended connection is refused `COMMIT` too. The test is `a_release_that_has_failed_to_commit_does_not_succeed_at_the_next_try`, which failed before.

**The hang** is Python's: `backup()` tries again for as long as its source is in a write, also on a file. After "query aborted" the write stays open until `ROLLBACK`, and `ROLLBACK TO` does not end it.
In twelve sequences of savepoints and freezes, `serialize()` always returned.
