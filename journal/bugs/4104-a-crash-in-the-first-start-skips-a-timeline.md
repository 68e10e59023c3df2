# 4104: A crash in the first start skipped a timeline, which the next rollback used again

- **Found by.** An independent test.
- **How it showed.** With no `restore_command`, two rollbacks both began timeline 3, and the archive stopped.
- **Cause.** The number was guessed from the count of rollbacks. The second start passed the history that the killed one wrote, and a rollback took the record of that away. A second import and a failover misled the guess too.
- **Fix.** Each timeline is [claimed from the coordinators](../postgresql-a-new-timeline.md#which-number) before it begins. A standby that has not gone back [only tells its number](4350-a-passed-timeline-cut-a-recovery-short.md).
- **Test.** `tests/cases/run 4104`, and `tests/postgres/timelines.rs`.
- **Cost.** A new order, outcome and edit in version 8, and a line in the map for each volume whose instance has left timeline 1. Such an instance's start, and each promotion, make one order more. A promotion may skip numbers.
- **What is left.** [4106](4106-another-cluster-reuses-a-timeline.md).
