# 838: One lost block gave tables each other's rows

- **Found by.** An independent review of 0.4.0, case postgres/pg_lost_block_of_extents_mixes_tables_up.py.
- **How it showed.** 383 of 1,100 tables were wrong after the block was written again as zeros.
- **Cause.** A list of zeros meant a wholly free group.
- **Fix.** A free group's list has a mark, the head counts the lists, and a start that misses one is refused. 0.4.0 reads the mark as free and ignores
  the count, and its heads count none.
- **Test.** `tests/cases/run 838`.
- **Cost.** None.
- **Since.** That missed a group that was first used after the last checkpoint, and a list that was written again from an older backup. A group with no list must now read as zeros.
  Each list counts its writes in place of the mark, and the head has those counts: postgres/pg_old_list_of_extents_is_believed.py. A start reads 512 more blocks.
  The head cannot count a write too early, as the table is saved before it is counted.
- **Since.** Groups that were 256 GiB apart shared a count in the head, so writes of one could hide an older list of the other. The skeleton now has a count for each,
  at a few bytes for 512 MiB: postgres/pg_old_list_hides_behind_a_busy_one.py.
  The count has moved from a list's first entry to its last that names no fork. The first case finds a list by its blank first entry, and had stopped finding any.
