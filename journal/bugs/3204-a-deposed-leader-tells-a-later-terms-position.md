# 3204: after a partition healed, calls failed as if a disk had lost writes

**Found by** a test of 0.6.0 with partitions.

**How it showed.** The leading coordinator's host was cut off for 3 s. When a link returned, a node's calls failed with "the shard's disk is missing acknowledged writes", and `status` pointed to `accept-loss`.

**Cause.** The deposed leader still read the other coordinators' positions, and took them over. They were of a term that its own map lacked.
So it gave the old primary a lease with the successor's position, which that primary took for proof that its machine had been set back.

**Fix.** A leader takes positions over only after it has confirmed, since reading them, that it leads and has applied all that was committed. Commands that ask a majority do the same.
A coordinator that recovers already fetched a confirmed map after the positions.

**Tests.** `no_lease_comes_with_a_later_terms_position` fails without the fix. The script is failover/healed_partition_fails_calls_as_disk_behind.py.

**Cost.** One more round of heartbeats whenever another coordinator has a higher position. A round after every reading made
`a_very_distant_leader_makes_way_after_one_slow_probe` miss its limit in one seed.
