# 827: A start deleted WAL, histories and slots that were brought to it

- **Found by.** An independent review of 0.4.0, case postgres/pg_start_deletes_wal_that_was_brought.py and
  postgres/pg_patroni_restarts_a_replica_for_ever.py.
- **How it showed.** A promotion lacked the copied commits, and Patroni restarted a replica for ever.
- **Cause.** A start removed all that the skeleton lacked.
- **Fix.** The directory of the last run keeps its histories with its WAL, and after a clean stop its new slots. A rebuilt directory counts as the
  last run's. Removed slots and histories are logged.
- **Test.** `tests/cases/run 827`.
- **Cost.** None.
- **Since.** A review of this fix found that segments from before the log were still removed, as those of an old copy. After a clean stop they now stay:
  postgres/pg_start_deletes_old_wal_that_was_brought.py. A start writes `pg_control` last, so that an old copy never passes for the directory that stopped.
