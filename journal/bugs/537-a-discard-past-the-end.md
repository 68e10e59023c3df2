# 537: a discard past a volume's end succeeds

**How it showed.** `onecopy_discard(v, 2000, 2010)` succeeded on 1,024 blocks, where the manual's table of errors gave `OutOfRange`.

**Cause.** The table was wrong. A shrink discards what it has cut off, and the released `discard_range` says that its range may lie past the end of a volume that has shrunk.
Such a block has never been written or is due to be discarded, so nothing is lost, and one that was never written gets no record.

**Fix.** The manual now says so. Refusing would break programs that follow the released text, as nothing keeps a volume's earlier sizes.

**Test.** `bad_blocks_lengths_and_names_are_refused` now holds the behaviour in place. It passed before too.

**Cost.** A range still takes a request for each block, until its timeout.

## A cached block of zeros

**How it showed.** After a shrink, a node went on reading a cached block of zeros past the new end.

**Cause.** A shrink discards only blocks that have data, so it recalled no such copy, and a hit never looked at the size.

**Fix.** A hit compares the block with the size that the node knows, in place of its test for a deleted volume, which has no blocks. A call past that size gives the frame up, and goes to the primary.
A server tells a node of a new size before it extends a lease, as it does [of a deletion](../deleted-volumes.md), and a shrink waits one lease at its end. It tells of growth too, or a node that hears no
coordinator would keep the smaller size. Recalling every copy past the end lost, as it needs a scan of each directory.

**Test.** `a_cached_block_of_zeros_is_out_of_range_after_a_shrink_whoever_hears_the_coordinators`.

**Cost.** A shrink takes 1.25 s longer, and a miss looks its volume up once more. A grant that an engine holds past the end stays good, as its zeros are what the block has if the volume grows again.

Found by: a separate check of the clients.
