# 835: Explicit flushes did not wait for the volume

- **Found by.** An independent review of 0.4.0, case postgres/pg_flushed_wal_is_lost_with_the_host.py and
  postgres/pg_prepared_transaction_is_listed_and_then_lost.py.
- **How it showed.** Flushed messages, origins' positions and listed prepared transactions were lost with the host.
- **Cause.** They promise durability by `XLogFlush`, which is local.
- **Fix.** They and all two-phase records wait for the volume before anyone can see them, whatever `synchronous_commit` says.
- **Test.** `tests/cases/run 835`.
- **Cost.** They wait while the volume is out.
