# 4352: the archive stopped if a volume that had gone back caught up by streaming

- **Found by.** An independent test.
- **How it showed.** A segment was due at the snapshot, and archived just after it. After the rollback, some streaming and a promotion, the archiver offered it for ever.
- **Cause.** The files that were due were marked only if the instance had not streamed. That says nothing about the archive.
- **Fix.** They are marked at every promotion of an instance that has gone back.
- **Test.** `tests/cases/run 4352`.
- **What is left,** by reading. With `archive_mode = always`, such a standby's archive can stop until its promotion. Nothing is lost, as the WAL is kept.
