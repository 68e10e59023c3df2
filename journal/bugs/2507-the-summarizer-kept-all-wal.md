# 2507: After the recipe for full disks, the summarizer kept all WAL

- **Found by.** The test of 0.6.0's PostgreSQL on real processes.
- **How it showed.** It failed every 10 s with `invalid magic number 0000`, and the disks were full again after 160 MiB.
- **Cause.** The start discarded old WAL but left its files, empty. The summarizer begins in the oldest timeline that has a file.
- **Fix.** That start removes those files too, as its first checkpoint would.
- **Test.** `tests/cases/run 2507`.
- **What lost.** Keeping WAL from where the summarizer would begin. That is all WAL since the promotion, so it frees nothing.
