# 1011: A torn record was laid over WAL that was brought

- **Found by.** The test of [827's fix](827-files-that-were-brought.md), in 2 of 2 runs.
- **How it showed.** A restored crash image, with the WAL of its later life copied into `pg_wal`, started with 0 of 100 commits.
- **Cause.** A start always wrote the log's last, torn record to the local files. The brought file had other WAL there, and recovery ended at the damage.
- **Fix.** `wal/torn.rs` looks first. A torn record is left out if the file has a valid record in its place, and is cut at a page that a recovery has marked as its end.
  Never writing it was rejected: a standby or an archive may have its first part, so PostgreSQL must see it to mark it as given up.
  A checksum alone does not tell either, as a recycled file has valid records. So the link to the record before must agree too.
- **Test.** `tests/cases/run 1011`, and `only_what_recovery_gets_past_takes_a_torn_records_place`.
- **Cost.** A start reads the pages of each torn record.
