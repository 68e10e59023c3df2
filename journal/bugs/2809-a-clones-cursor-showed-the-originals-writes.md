# 2809: a clone's cursor showed what the original wrote later

**Found by** an independent test of 0.6.0's security, with `security/clones_credential_lists_the_originals_writes.py`.

**How it showed.** A credential that named only the clone learnt 1,977 of the 3,000 block numbers that the original had written since. No bytes leaked.

**Cause.** A page of a clone's listing ended at the 1,024th block of the live original, and the asker chooses where it begins.

**Fix.** Only inherited blocks count towards the page. To bound its work, it also ends after a number of regions, which depends on the range, the parent's size and the shards alone.
That cursor is an address past every block of the region, so tools and servers of 0.6.0 understand it.

Ending at the first region's end after 1,024 blocks lost: the asker chooses the range too, and could find each block by where that count tips over.

**Tests.** That script, and the simulator's `no_page_of_a_clones_blocks_shows_what_its_parents_volume_has_written_since`. `a_thin_clone_of_a_large_volume_is_listed_whole_a_few_regions_at_a_time` checks that none is missed.

**Cost.** A thin clone of 1 TiB takes 32 pages in each of 256 shards, where it took one.

**What is left,** by reading the code. The pages still pass each ancestor's blocks in turn.
- The credential of a clone of a clone can tell which of its inherited blocks either ancestor has a version of, and so some that they wrote later.
- In a shard that has lost the parent's marker, every block counts as inherited, so the original's show again.
- It can tell whether the original has any block at all in a shard.
