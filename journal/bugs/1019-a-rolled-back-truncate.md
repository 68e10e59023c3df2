# 1019: A TRUNCATE that was rolled back emptied a table's indexes

- **Found by.** A test of 0.5.0's PostgreSQL, which also showed it on stock 17.10.
- **How it showed.** After `BEGIN; ALTER TABLE ... SET TABLESPACE; TRUNCATE; ROLLBACK`, an index found 0 of 1,000 rows, and a primary key took a duplicate.
- **Cause.** A table with a new file is truncated in place, with its indexes. `SET TABLESPACE` leaves those their old files.
- **Fix.** That needs new files for the indexes and the TOAST table too. [1034](1034-a-rolled-back-move.md) has replaced that.
- **Test.** `tests/cases/run 1019`.
- **Cost.** None.
