# 830: Asynchronous commits left later than promised

- **Found by.** An independent review of 0.4.0, case postgres/pg_asynchronous_commits_leave_late.py.
- **How it showed.** Commits up to 0.47 s old were lost with the host.
- **Cause.** They stayed in the WAL buffers for up to three times `wal_writer_delay`.
- **Fix.** The WAL writer sends them every 50 ms, and flushes them locally if they have not arrived by its next turn. The oldest lost commit was then
  0.03 s old.
- **Test.** `tests/cases/run 830`.
- **Cost.** Up to 20 groups a second under such commits.
