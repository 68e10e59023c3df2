# 1461: the simulator cloned a server from another run

**How it showed.** In seed 200000004050 a server's memory is cloned. The original then refused a shard as `DiskBehind`, though no call may fail in that plan.

**Cause.** The simulator copies a machine's memory by running the same seed a second time, up to an earlier moment. That twin had no operator who takes snapshots, so it drew other dice and made other writes.
The clone began with four writes of a shard that the original had never ordered. The original learned of that position, and stopped as a machine that has been set back must. The servers were right.

**Fix.** The twin gets the same operator. The clone now begins at the original's position. No check changed, nor any run without snapshots.

**Tests.** The seed is a regression.
