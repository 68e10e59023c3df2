# 2503: An incremental backup after a rollback was corrupt, and verified

- **Found by.** The test of 0.6.0's PostgreSQL on real processes.
- **How it showed.** It built on a backup of the abandoned history. The instance had balances of 2,000,000, and the restored backup had 0.
- **Cause.** The instance wrote the same LSNs of the same timeline a second time. PostgreSQL checks a manifest only by identifier, timeline and LSN.
- **Fix.** [A new timeline](../postgresql-a-new-timeline.md). PostgreSQL then refuses the manifest.
- **Test.** `tests/cases/run 2503`, and `tests/postgres/branches.rs`.
- **Cost.** The next backup may have to be a full one.
