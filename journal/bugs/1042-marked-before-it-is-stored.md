# 1042: A parallel archiver took WAL that the volume lacked

- **Found by.** A test of 0.5.0's PostgreSQL.
- **How it showed.** A host that was cut off archived a segment which its successor then wrote anew. A recovery ended well with 100 of 200 rows.
- **Cause.** The archiver waited for the volume before each command, but a segment got its `.ready` as soon as it was written. Some commands take every segment that has one.
- **Fix.** A segment gets it only once the volume has all of it.
- **Test.** `tests/cases/run 1042`.
- **Cost.** With an archive, writing WAL waits for the volume at each segment's end, where PostgreSQL on files waits for its disk. So in an outage `local` commits stop there.
- **Since.** That wait holds `WALWriteLock`. When the postmaster was killed, the waiter ended with it held, and other processes stayed for ever. It now releases its locks first:
  `wal_that_the_volume_lacks_is_seen_by_nobody_and_comes_back_only_with_its_directory`.
