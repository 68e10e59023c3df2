# 1109: A sound backup never recovered from a sound archive

- **Found by.** A test of 0.5.0's PostgreSQL, in a random run.
- **How it showed.** Each start ended with `checkpoint request failed`. A transaction had been prepared during a `file_copy`, and a standby promoted within that segment.
- **Cause.** Recovery must make a restartpoint after such a copy. That reads the prepared transaction from its own timeline's file, but the archive has that WAL only in the next timeline's. Stock PostgreSQL fails alike, and can go on without the restartpoint.
- **Fix.** In recovery, the record is read from the latest timeline's file whose history includes it. If that file lacks it, the record's own is tried.
  Going on without the restartpoint was rejected, as a crash would then copy the database again from a source that has changed.
- **Test.** `tests/cases/run 1109`, which fails without the fix.
- **Cost.** A restartpoint lists `pg_wal` once for each prepared transaction that it writes out.
