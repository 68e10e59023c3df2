# 829: A replaced host answered COMMIT PREPARED

- **Found by.** An independent review of 0.4.0, case postgres/pg_replaced_host_commits_prepared.py.
- **How it showed.** It confirmed one transaction, and denied another that existed.
- **Cause.** These statements take no snapshot, so nothing waited for the lease.
- **Fix.** They wait for the lease first, and their records wait for the volume (835).
- **Test.** `tests/cases/run 829`.
- **Cost.** None.
