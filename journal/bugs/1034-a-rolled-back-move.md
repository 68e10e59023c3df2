# 1034: A table's move that was rolled back left entries in its indexes

- **Found by.** A test of [1019's fix](1019-a-rolled-back-truncate.md). The cause is in stock 17.10 too.
- **How it showed.** After `BEGIN; ALTER TABLE ... SET TABLESPACE; INSERT; ROLLBACK`, a lookup of that key gave another row, and the key could not be inserted.
- **Cause.** The table got a new file, which the rollback threw away, but its indexes kept theirs.
- **Fix.** The indexes are copied to new files too, in their own tablespaces. That replaces 1019's fix, which had mended only `TRUNCATE`.
- **Test.** `tests/cases/run 1019 1034`.
- **Cost.** The command also copies and logs the table's indexes, and needs room for them until it commits.
