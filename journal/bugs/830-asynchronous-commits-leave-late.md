# 830: Asynchronous commits left later than promised

- **Found by.** An independent review of 0.4.0, case postgres/pg_asynchronous_commits_leave_late.py.
- **How it showed.** Commits up to 0.47 s old were lost with the host.
- **Cause.** They stayed in the WAL buffers for up to three times `wal_writer_delay`.
- **Fix.** The WAL writer sends them every 50 ms, and flushes them locally if they have not arrived by its next turn. The oldest lost commit was then
  0.03 s old.
- **Test.** `tests/cases/run 830`.
- **Cost.** Up to 20 groups a second under such commits.

## One late round

In a full run of the tests, one of the case's ten rounds lost commits that were 1.01 s old. The others had at most 0.03 s, and no log was kept. **The cause is not proven.**
The case needs WAL to be stored within 0.2 s, so one slow flush of the disk that all tests share fails it. That also holds the WAL writer, in its local flush.
Nothing that the shipper does had changed but one more checksum, and this volume is too large for cells. A needless failover would also take about that long, and is not ruled out.

Forty more rounds had at most 0.05 s, twenty of them on tmpfs. Beside thirty of them, the slowest of 5,910 flushes took 0.17 s.
The case was moved to tmpfs, and moved back after a review: flushes that take no time would make it weaker. That run had shared its cores and its disk with compilers.
