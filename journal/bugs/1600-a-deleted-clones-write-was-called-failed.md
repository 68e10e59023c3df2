# 1600: a deleted clone's write was called failed

**Found by** seed 500000001137, one of two that failed in a search of 100,000.

**How it showed.** A write of a clone was applied, and another node read it. Its answer was lost, the clone was deleted, and the write ended as `UnknownVolume`, which says that it changed nothing. No release has clones.

**Cause.** A plain volume's primary looks at its receipts before it refuses a retry. A server that has started since a clone's deletion no longer knows its root, and looks in another shard.
So its refusal says nothing of the first try. If it does not lead that shard it answers `NotPrimary`, which the node turned into the same failure.

**Fix.** For a clone, `UnknownVolume` vouches only for the try that it answers, as `DiskBehind` does. Any other open try makes the outcome unknown.

That first fix passed the seed, and was not enough. A primary that steps down answers `NotPrimary` to writes that it has ordered, so that answer does not vouch even for its own try. Reading found this, and a scenario showed it.

**Tests.** `a_server_that_never_knew_a_deleted_clone_does_not_vouch_for_a_writes_first_try` and `nor_does_a_primary_that_steps_down_with_that_write`.

**The price.** A write that meets both a failover and its clone's deletion now has an unknown outcome, even if the new primary does know the root. The simulator excuses that, for a deleted clone alone.

## Four faults of the simulator

In 500000000777 a node panicked, as two fetches of a clone's blocks were open on another shard's link. The simulator had given it a hint for a clone that it had never opened, so it did not know the root.
The library cannot do that: a hint needs a `Volume`, and `Catalog` learns the root before it gives one. The simulator now opens a clone before a hint, as it did before a call.

In 400000005023, of a search with clones alone, a shard seemed to go on from a lost disk. That disk was a backup which had every write. The check had looked in it for a deleted clone's blocks, which it placed by their own id.
It now passes over deleted volumes, as `check_saved` does.

In 402000001725 and 403000002134 a snapshot lost a block whose one good copy was on an absent server. The map had given that server up, and the block was then overwritten. [The manual says so](../../docs/snapshots.md#faults), and the check had that excuse only for a holder whose reads fail.
It now also has it where every good copy was on a server that had been given up, and still only for a volume's own block.

In 406000002400 the last flatten was refused, rightly, as a shard had just lost its mirror. A lying detector had had that server put out for 10 s, and after the lies one late answer brought the verdict back.
The check now waits for health and flattens once more, but only if a mirror is missing.

The last three were the only failures of a search of 30,000 seeds with clones. All are among the regressions.

## An independent test

On real processes a writer's answers were dropped, and it was frozen. Its 32 writes were read, the clone was deleted, and none, some or all of three servers restarted. Of 192 such writes, to thin and to flat clones, 87 ended as written and 105 as of unknown outcome. None was called failed.

Three of these excuses were [narrowed afterwards](../tests-that-changed-for-0.6.0.md#the-last-reading).
