# 4350, 4358: a passed timeline cut a recovery short, and slowed each failover

- **Found by.** An independent test of the fix of [4104](4104-a-crash-in-the-first-start-skips-a-timeline.md).
- **How it showed.** After one drill on a volume, the real failover took timeline 3. A recovery from `pg_receivewal`'s files then ended on timeline 1, with no error and none of 100 later rows.
  After six drills, a promotion asked the archive for so many histories that it took 11.6 s, and not 2.0.
- **Cause.** Every promotion passed all numbers that the cluster knew. `pg_receivewal` fetches only the histories that it streams, and a recovery stops looking at the first gap.
- **Fix.** That part of 4104's fix is undone. Only an instance that has gone back passes numbers, and any other takes what stock PostgreSQL would, and tells the cluster.
- **What failed, on paper.** A history that really passes through each number would let a standby on the true timeline of that number follow it. A sender that names the stand-in as the next timeline would strand standbys, as in [4242](4242-a-stand-in-history-stranded-a-standby.md).
- **Test.** `tests/cases/run 4350 4358`.
- **Cost.** A standby of an undone history that is promoted can take the rollback's number, as two promoted standbys can with stock PostgreSQL. That joins [4106](4106-another-cluster-reuses-a-timeline.md).
- **What is left.** An instance that has gone back still leaves that gap, if it passes a number that `pg_receivewal` never streamed. There, using a number twice would be worse. The case's form `back` is expected to fail.
