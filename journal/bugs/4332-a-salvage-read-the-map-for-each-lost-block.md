# 4332: a salvage without a snapshot read the map for each lost block

**Found by** an independent test of the operator's tools before 0.7.0.

**How it showed.** For 1,000 lost blocks it opened 4,500 connections and took 3.1 s, where 0.6.0 had 24 and 0.1 s. For 5,000 it had not ended after 50 s.

**Cause.** The fix of 3511 asks the map whether a server that is away may have the block. It dialled the coordinators anew each time.

**Fix.** It reads the map once for each batch that has such a block, after the batch's reads.

**Test.** `backups/salvage_dials_the_coordinators_for_each_lost_block.py`, which counts connections. **Cost:** none.
