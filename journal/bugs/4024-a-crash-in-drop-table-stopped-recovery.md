# 4024: Without full pages, a crash in DROP TABLE left an instance that never started

- **Found by.** An independent test, which paused a backend while it freed 2,000 tables.
- **How it showed.** `PANIC: invalid max offset number` at each start.
- **Cause.** That of [2501](2501-a-crash-in-drop-database-stopped-recovery.md): all dirty buffers were dropped first, and a checkpoint ended before the tables were freed.
  By reading, VACUUM's truncation had it too, as a checkpoint stores its skeleton before it waits for that.
- **Fix.** The same: while a checkpoint runs, those buffers are written before they are dropped.
- **Test.** `tests/cases/run 4024`. The truncation is [4026](4026-a-skeleton-passed-a-truncation.md).
