# 4100: A snapshot taken soon after a standby's promotion never started

- **Found by.** An independent test.
- **How it showed.** `PANIC: WAL contains references to invalid pages` after the rollback.
- **Cause.** A [new timeline](../postgresql-a-new-timeline.md) asks for archive recovery. That believed the `minRecoveryPoint` which a promoted standby keeps until its first checkpoint, and called the instance consistent too soon.
- **Fix.** On a volume, that point counts only if `pg_control` says that the instance was in archive recovery. Otherwise all WAL is first replayed as after a crash, also with a signal file.
- **Test.** `tests/cases/run 4100`.
- **Cost.** None.
