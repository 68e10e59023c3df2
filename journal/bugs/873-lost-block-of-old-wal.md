# 873: One lost block of old WAL stopped the instance for good

- **Found by.** An independent review of 0.4.0, case postgres/pg_lost_block_of_old_wal_costs_the_instance.py.
- **How it showed.** `block N of its WAL is missing`, even after the block was written again.
- **Cause.** A start needed every block of the log.
- **Fix.** It passes over a gap that lies before the redo point, in segments that are not due for the archive.
- **Test.** `tests/cases/run 873`.
- **Cost.** None.
- **Since.** A chunk whose first block is lost is found by its second: postgres/pg_lost_first_block_of_a_chunk.py.
- **Left.** The block must first be written again.
