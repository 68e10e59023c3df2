# 1640: a promotion destroyed a block that an absent server still had

**Found by** reading what a snapshot's reader is told while a block's other holder is down, and then staging it. No release has replicas.

**How it showed.** A round had been cut off. One of the replica's servers was down, and the other's copy of one kept block was damaged. `volume promote` exited 1 with a lost block.
When the server came back, the block stayed lost, though that disk had had a good copy.

**Cause.** A rollback marks a block that it cannot read as lost, and can be run again later, as its snapshot stays. A promotion did the same, but then deleted the moment, and so the copy.

**Fix.** A promotion stops at such a block, and the volume stays closed. `--salvage` goes on as before.

**Tests.** `promotions::it_gives_up_no_block_that_an_absent_server_has` and `a_salvage_opens_it_without_a_block_that_is_lost_for_good`.
