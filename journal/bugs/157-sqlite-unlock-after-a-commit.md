# An SQLite commit failed as another volume was unlocked

**How it showed.** Programs with a second volume attached ran `BEGIN IMMEDIATE`, and wrote only the first. In an outage, 2 or 3 of 24 got
`SQLITE_IOERR_UNLOCK` from a `COMMIT` that stood.

**Cause.** An unlock kept its error to itself only if that same database had committed.

**Fix.** No unlock reports an error. An entry that stays is lowered by the next change of the lock, or broken after 3 s.

**Test.** `a_commit_stands_though_another_volume_cannot_be_unlocked`, in `tests/sqlite`.

**Cost.** None.

Found by: a separate check of the clients.
