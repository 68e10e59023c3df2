# 2305: a flatten, an export and a replica made zeros of a clone's lost blocks (also 2408)

**Found by** an independent test of 0.6.0.

**How it showed.** An accepted loss took the parent's cut, and every read of the clone failed. `lost-blocks` listed nothing. An export and a round exited 0 with no data, and after a flatten the blocks read as zeros.

**Cause.** A read said "unknown" for every unwritten block of such a shard. Listings and the flatten walked only the addresses that an ancestor stores, and took the rest for holes.

**Fix.** Such a shard lists every block that the clone may inherit, so each caller meets the failing read. That also has a shrink discard them. Servers report the lost cuts, and `status` and `lost-blocks` name the clones. [The design](../proofs-of-loss-and-absence.md) has the option that lost.

**Cost.** Listing or flattening such a clone takes time by its parent's size, and not by its data.

**Test.** `tests/cases/snapshots/a_flatten_turns_a_clones_lost_blocks_into_zeros.py`, and `proofs::a_clone_that_has_lost_its_parents_cut_…`.
