# A loss that showed late was forgotten at the next failover

**How it showed.** A pair wrote with no witness, and both its disks went back. A node that had seen the writes returned after the pair had formed again, and reads were refused.
Then each server was restarted. All 64 blocks were served old, and `status` was healthy, with no `accept-loss`. `declare-lost` of the primary did the same.

**Cause.** The refusal outlives its process only through the floor, which the primary raised to the version that the node had seen.
Both disks already held the new term's mark, which is past that version, so either could lead.

**Fix.** Once it has staged its mark, the primary reports a floor past all that its term has ordered. Neither disk reaches it, so neither may lead.
`accept-loss` clears the floor as before, and starts its versions past it. No format or message changes.

**Tests.** `a_loss_that_shows_late_is_refused_through_restarts_until_it_is_accepted` and `nor_does_it_end_when_the_primary_is_declared_lost`. Both read an old block without the fix.

**Cost.** Such a shard stays out of service until `accept-loss`. After restarts, each server of the pair may be alone with some shards, and each then needs the command.

It was still forgotten if the primary was replaced before its report reached the coordinators. That is [196](196-a-node-was-not-believed-late.md).

Found by: a separate check of the fix of 187.
