# 2508: A subscriber silently skipped commits of a promoted replica

- **Found by.** The test of 0.6.0's PostgreSQL on real processes.
- **How it showed.** It caught up with 1,130 of 2,000 new rows.
- **Cause.** Logical slots came back valid, and the subscriber asked to start past LSNs that were written anew. Logical replication does not look at timelines.
- **Fix.** The start that begins [a new timeline](../postgresql-a-new-timeline.md) first invalidates every logical slot.
- **Test.** `tests/cases/run 2508`, and `tests/postgres/branches.rs`.
- **Cost.** Consumers need a new copy even after a planned change of site, as the volume cannot show that the original never ran again.
