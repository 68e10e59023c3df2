# An acknowledged write was undone as torn

**How it showed.** In the simulator, one disk was set back by a write, and the other lost its power and could not read that write.
The writer was idle, so nobody reported its version, and the version before was served.

**Cause.** The write was acknowledged before its commit was sealed, and before any process outside the pair knew of it.

**Fix.** The store [seals first](102-seal-before-acknowledging.md), so it never reports an acknowledged write as torn. The simulator's disk
now tears only what it has not reported durable. A sealed write [can still be undone](112-one-disk-spoils-an-unacknowledged-write.md), but only above the floor.

**Tests.** `an_acknowledged_write_is_not_undone_though_its_writer_is_idle`, and `an_unreadable_write_is_not_undone_for_a_mirror_that_was_set_back`
for the guard.

**Tried against it.** A pair with no witness has no floor to go by. It now stores a barrier first, as that other file says.

Found by: the review of 317d1f6.
