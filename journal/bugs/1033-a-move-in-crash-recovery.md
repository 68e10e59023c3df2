# 1033: A standby that began from a crash image lost a moved database

- **Found by.** A test of [1017's fix](1017-a-moved-database-is-erased.md).
- **How it showed.** The standby replayed a database's move from WAL that had been copied in, crashed, and then could not open that database.
- **Cause.** Such a standby is in crash recovery until `pg_wal` ends, and 1017's restartpoint was made only in archive recovery.
- **Fix.** Every recovery under a postmaster makes it.
- **Test.** `tests/cases/run 1033`.
- **Cost.** A crash recovery that passes such a copy and then a checkpoint's record pauses for a restartpoint.
