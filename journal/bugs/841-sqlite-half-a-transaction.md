# 841: SQLite committed half a transaction

**How it showed.** After a pause, an outage, an expired credential or damage, balances summed to 250 of 200 with no error.

**Cause.** An I/O error in one of SQLite's own inner statements rolls the transaction back, and some callers drop it.

**Fix.** An error ends the connection (`ffi/fatal.rs`): each later call fails, and a limit on the length of SQL refuses what makes no call. Inside a write the code is `SQLITE_ABORT`, so SQLite does not roll back unseen, and the commit fails. An outage that would end the connection is waited out. This replaces the stale mark and the special case for `integrity_check`. An interrupt alone was judged too weak, as SQLite clears it between inner statements.

**Cost.** Programs must reopen after such an error. SQLite words later errors as "too big", at times as a malformed schema.

**Test.** The review's five scripts, `tests/sqlite/failed_commit.py`, and `sqlite_woken_writer_commits_half_a_transaction.py`.

Found by an independent review of 0.4.0, whose case is listed under this number.
