# 537: a discard past a volume's end succeeds

**How it showed.** `onecopy_discard(v, 2000, 2010)` succeeded on 1,024 blocks, where the manual's table of errors gave `OutOfRange`.

**Cause.** The table was wrong. A shrink discards what it has cut off, and the released `discard_range` says that its range may lie past the end of a volume that has shrunk.
Such a block has never been written or is due to be discarded, so nothing is lost, and one that was never written gets no record.

**Fix.** The manual now says so. Refusing would break programs that follow the released text, as nothing keeps a volume's earlier sizes.

**Test.** `bad_blocks_lengths_and_names_are_refused` now holds the behaviour in place. It passed before too.

**Cost.** A range still takes a request for each block, until its timeout.

**Still open.** A shrink discards only blocks that have data, so it recalls no cached block of zeros, and a hit never looks at the size. Such a block past the new end goes on reading as zeros,
which is also what it holds if the volume grows again. `a_cached_block_of_zeros_is_out_of_range_after_a_shrink` is expected to fail. No fix was tried: the shrink would have to recall every copy past the end.

Found by: a tester of the clients.
