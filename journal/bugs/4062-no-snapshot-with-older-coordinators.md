# 4062: the new command took no snapshot while the coordinators were of 0.6.0

**Found by** an independent test of the fix of [2303](2303-a-woken-create-deleted-anothers-snapshot.md).

**How it showed.** `snapshot create` failed with "malformed frame", and so did the backup of an attached volume.

**Cause.** The command sent the orders for a group, which are new, to any cluster of version 7.

**Fix.** Below version 8 it begins and names each snapshot by an order of its own. That order's answer has no id. The command takes the snapshot under way for its own only if no earlier id can have been its own, and otherwise waits and begins again. So 2303 stays fixed.

**Cost.** Until the finalize, a killed command can leave part of a group named, as in [3509](3509-a-killed-create-named-half-a-group.md).

**Test.** `tests/cases/snapshots/new_command_takes_no_snapshot_of_older_coordinators.py`, which needs a build of 0.6.0, and `before_the_finalize_each_snapshot_of_a_group_has_its_own_orders` in `tests/stored_data.rs`.
