# 4372, 4373: a standby that was made from a clone owed its timeline for ever

- **Found by.** An independent test of the fixes of [4350](4350-a-passed-timeline-cut-a-recovery-short.md) and [4351](4351-a-standby-hid-that-it-had-gone-back.md).
- **How it showed.** It had long streamed. Its primary was lost, and it was restarted and promoted. It then passed a drill's timeline, as in 4350, or turned its subscriptions off.
- **Cause.** Only the current run knew that it had streamed. Until 4351's fix, following a new timeline had hidden some of that.
- **Fix.** PostgreSQL waives the debt once it has replayed streamed WAL, and the next save stores that.
- **Test.** `tests/cases/run 4372 4373`.
- **What is left.** One that crashes before any save since it began to stream, and is promoted without streaming again, still counts as having gone back.
