# 2509: Without full pages, a clone's standby panicked over a rolled-back table

- **Found by.** The test of 0.6.0's PostgreSQL on real processes.
- **How it showed.** `WAL contains references to invalid pages`, with a snapshot up to 20 ms after the rollback.
- **Cause.** The volume frees pages behind the WAL that was written, and the abort's record was only in PostgreSQL's buffers.
- **Fix.** If the WAL may lack full pages, an abort that drops relations flushes its record first.
- **Test.** `tests/cases/run 2509`.
- **Cost.** One local flush for such an abort.
