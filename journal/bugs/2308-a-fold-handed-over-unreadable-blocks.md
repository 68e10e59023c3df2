# 2308: a deletion handed over blocks past the older snapshot's end

**Found by** an independent test of 0.6.0.

**How it showed.** A snapshot of 8 MiB came to use 128 MiB that it could never read.

**Cause.** A fold ignored sizes, and a keep counted those of deleted snapshots.

**Fix.** Both now ask whether a live snapshot is large enough to have the block.

**Test.** `tests/cases/snapshots/deleting_a_snapshot_keeps_blocks_that_none_needs.py`.
