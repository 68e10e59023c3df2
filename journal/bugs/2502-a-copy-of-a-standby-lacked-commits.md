# 2502: A separate copy of a standby lacked the commits of its new timeline

- **Found by.** The test of 0.6.0's PostgreSQL on real processes.
- **How it showed.** The standby showed 200 rows after a switchover, and the copy had 100.
- **Cause.** Without `standby.signal`, recovery follows only the timeline that `pg_control` names.
- **Fix.** Each copy begins [a new timeline](../postgresql-a-new-timeline.md), and its recovery heads for the last timeline of which the volume has whole records.
- **Test.** `tests/cases/run 2502`.
- **What lost.** `recovery_target_timeline = latest` would also follow the history of a promotion that never began.
