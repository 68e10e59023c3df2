# 4244: a missed fold made `status` blame a sound disk

**Found by** an independent test of the fix of [3603](3603-a-clone-shows-later-blocks-after-a-loss.md), which brought it out.

**How it showed.** A server missed a snapshot's deletion, and returned after a clone was made. `status` warned of `disk-errors` until a restart.

**Cause.** A read of a missing keep fails, and only the block's flaw says that the disk is not to blame. If the resync replaced the keep during the read, the flaw was gone, and the read was counted.

**Fix.** A read that gave no good bytes is not counted if the block has been replaced since. The count that makes a disk suspect already left it out. An error of the device still counts.

**Cost.** A rotten block that is overwritten during its first failed read raises no warning.

**Test.** `tests/cases/snapshots/missed_fold_warns_of_disk_errors.py`.
