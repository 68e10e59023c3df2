# 1059: `status` said `healthy` while a mirrored shard served nobody

**Found by** an independent review of 0.4.0.

**Shown by** two partners that were cut apart while no node ran. None of the 32 shards had a lease, and the verdict did not become `unavailable` in 45 s.

**Cause.** Such a shard passed for a hand-over, unless its server missed the coordinators. And a primary said that it served whenever it had a lease, though no coordinator witnessed its writes.

**Fix.** Any shard that does not serve makes the verdict `unavailable`. If all of those are mirrored, `status` first asks again for up to 2 s, so that a hand-over raises no alarm.
A primary does not count as serving once its writes have had no witness for 2 s, or while it has yet to store the coordinators' epoch.

**Tests.** `a_mirrored_shard_that_does_not_serve_makes_the_cluster_unavailable`, `status_waits_for_the_end_of_a_hand_over` and `a_primary_whose_writes_find_no_witness_says_that_it_does_not_serve`.
The first step of case failover/lasting_cut_between_partners.py fails without the fix.

**What lost,** on paper. With no second look, `status --wait` could be followed at once by `unavailable`, as shards go back to a returned server.

**Cost.** `status` and each screen of `top` take up to 2 s longer in that state.
