# 3105: after an accepted loss, a clone kept a lost block that nothing could mend

**Found by** an independent test of 0.6.0.

**How it showed.** `lost-blocks` listed block 1097364144130 of a clone of 512. No command could reach it, so the cluster stayed degraded.

**Cause.** A merge makes every write in doubt lost, and did so with the clone's marker.

**Fix.** It leaves markers alone. They have no bytes to choose between, and a new version would move a snapshot's cut.

**Cost.** A marker that 0.6.0 has made lost stays so until its clone is deleted.

**Test.** `tests/cases/recovery/accepted_loss_leaves_a_clone_a_lost_block_past_its_end.py`.
