# 873: One lost block of old WAL stopped the instance for good

- **Found by.** An independent review of 0.4.0, case postgres/pg_lost_block_of_old_wal_costs_the_instance.py.
- **How it showed.** `block N of its WAL is missing`, even after the block was written again.
- **Cause.** A start needed every block of the log.
- **Fix.** It passes over a gap that lies before the redo point, in segments that are not due for the archive.
- **Test.** `tests/cases/run 873`.
- **Cost.** None.
- **Since.** A chunk whose first block is lost is found by its second: postgres/pg_lost_first_block_of_a_chunk.py.
- **Since.** The block had to be written again first. A start now passes over one that cannot be read, by the same rule: postgres/pg_lost_block_of_old_wal_stops_a_start.py.
  It is still refused for a spare block, the first two of a chunk, and the one at the log's end, as each may have the latest commit. The error names the block,
  and whoever writes it again accepts that loss.
