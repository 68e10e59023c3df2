# 1641: a replica that was left in a shrink could never be promoted

**Found by** reading the rule that nobody may undo an interrupted shrink, beside the rule that nobody may resize a closed volume. No release has replicas.

**How it showed.** The source shrank, and the round stopped after the replica had its new size. A promotion must grow it back, and was refused for good. So was every round, once the source had grown again.
The data could still be exported from the moment.

**Cause.** A tool finished a shrink only after it had set the size that it wanted. The refusal named `volume resize`, which a closed volume refuses.

**Fix.** A tool first finishes any shrink of the volume that it has closed. Its snapshot keeps the blocks.

**Limit.** No volume grows after a shrink until every shard has its mirror, so such a promotion also waits for that.

**Test.** `promotions::a_round_that_stopped_in_its_shrink_…`. It orders the round's step itself, as a kill would have to fall within some milliseconds.
