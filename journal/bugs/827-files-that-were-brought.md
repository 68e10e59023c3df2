# 827: A start deleted WAL, histories and slots that were brought to it

- **Found by.** An independent review of 0.4.0, case postgres/pg_start_deletes_wal_that_was_brought.py and
  postgres/pg_patroni_restarts_a_replica_for_ever.py.
- **How it showed.** A promotion lacked the copied commits, and Patroni restarted a replica for ever.
- **Cause.** A start removed all that the skeleton lacked.
- **Fix.** The directory of the last run keeps its histories with its WAL, and after a clean stop its new slots. A rebuilt directory counts as the
  last run's. Removed slots and histories are logged.
- **Test.** `tests/cases/run 827`.
- **Cost.** None.
