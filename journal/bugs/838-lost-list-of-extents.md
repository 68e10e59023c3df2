# 838: One lost block gave tables each other's rows

- **Found by.** An independent review of 0.4.0, case postgres/pg_lost_block_of_extents_mixes_tables_up.py.
- **How it showed.** 383 of 1,100 tables were wrong after the block was written again as zeros.
- **Cause.** A list of zeros meant a wholly free group.
- **Fix.** A free group's list has a mark, the head counts the lists, and a start that misses one is refused. 0.4.0 reads the mark as free and ignores
  the count, and its heads count none.
- **Test.** `tests/cases/run 838`.
- **Cost.** None.
- **Left.** A group that was first used after the last checkpoint is not counted yet. A list that is written again from an older backup is not
  noticed.
