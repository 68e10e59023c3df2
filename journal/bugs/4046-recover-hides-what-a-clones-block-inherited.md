# 4046: for a clone's undecided write, `recover` hid what the block inherited

**Found by** an independent test at the start of 0.7.0.

**How it showed.** A clone's first writes of some blocks were under way when the mirror was killed, and the survivor was lost later. `recover clone --save` offered only the undecided write, as it does for a block that was empty. So an operator was led to `--zeros`, over blocks that held data.

**Cause.** It asked only for versions under the block's own address. What a clone's block held before its first write lies under its base or its parent.

**Fix.** If no disk has an earlier version of a clone's undecided block, it asks each for version 1. A server with a whole copy of the shard then reads the block that the clone inherits, as a reader would find it.
The server finds the place, since that goes by cuts and discards, which a tool is not shown.

**Test.** `recovery/recover_hides_what_a_clones_block_inherited.py`. **Cost:** one more question to each holder for such a block.

**What is left,** by reading. A write frees a flattened clone's copy of its block, and then there may be nothing to offer.
