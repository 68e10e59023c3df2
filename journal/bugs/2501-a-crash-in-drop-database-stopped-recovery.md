# 2501: Without full pages, a crash in DROP DATABASE left an instance that never started

- **Found by.** The test of 0.6.0's PostgreSQL on real processes.
- **How it showed.** `PANIC: invalid max offset number` at each start.
- **Cause.** The command throws dirty buffers away, and removes the files later. A checkpoint that ended in between lacked those pages, and its later WAL was replayed on pages that were too old.
- **Fix.** If the WAL may lack full pages, the buffers are written before they are dropped. That holds for a database, for relations while a checkpoint runs, and for every drop and truncation in recovery, where a restartpoint may begin at any time.
- **Test.** `tests/cases/run 2501`. [4024](4024-a-crash-in-drop-table-stopped-recovery.md) has that for relations. The gap on standbys was found by reading, and has no test.
- **What lost.** Holding the checkpoint up, as a truncation does. DROP DATABASE waits for a checkpoint itself, and a transaction that unlinks its files has no id left to be waited for.
- **Cost.** Those writes, and one more pass over the buffers. Nothing with full pages on.
