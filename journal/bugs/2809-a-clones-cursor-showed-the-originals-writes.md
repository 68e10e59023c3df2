# 2809: a clone's cursor showed what the original wrote later

**Found by** an independent test of 0.6.0's security, with `security/clones_credential_lists_the_originals_writes.py`.

**How it showed.** A credential that named only the clone learnt 1,977 of the 3,000 block numbers that the original had written since. No bytes leaked.

**Cause.** A page of a clone's listing ended at the 1,024th block of the live original, and the asker chooses where it begins.

**Fix.** Only inherited blocks count towards the page, each under the one ancestor that first had it. In a shard that has lost its records every block is listed, so no ancestor is passed. To bound its work, it also ends after a number of regions, which depends on the range, the parent's size and the shards alone.
That cursor is an address past every block of the region, so tools and servers of 0.6.0 understand it.

Ending at the first region's end after 1,024 blocks lost: the asker chooses the range too, and could find each block by where that count tips over.

**Tests.** That script, and the simulator's `no_page_of_a_clones_blocks_shows_what_its_ancestors_have_written_since`. `a_thin_clone_of_a_large_volume_is_listed_whole_a_few_regions_at_a_time` checks that none is missed.

**Cost.** A thin clone of 1 TiB takes 32 pages in each of 256 shards, where it took one.

**What is left,** by reading the code. The credential can tell whether an ancestor has any block at all in a shard, and the time of an answer depends on what it passes.
If a clone in the middle of its line is flattened, it can tell which inherited blocks that one had overwritten by then.
