# 860: A commit during a checkpoint crashed PostgreSQL

- **Found by.** An independent review of 0.4.0, case postgres/pg_commit_in_checkpoint_crashes.py.
- **How it showed.** `pg_xact/0000 was not written by PostgreSQL`, with no fault.
- **Cause.** An SLRU's page was written and then checksummed, while other backends set bits in it.
- **Fix.** The page is copied once, and the copy is written and checksummed.
- **Test.** `tests/cases/run 860`.
- **Cost.** One copy of 8 KiB for each such write.
