# A limited node read an older block than it had seen

**How it showed.** `so_is_a_node_that_has_only_read_the_write_from_storage_ram` failed once on a busy host. A pair had written with no witness, and both its disks had gone back.
The node that had seen the write was then served the older block.

**Cause.** A limited node's report counted only until the server was in sync with a partner again, 1.3 s after its start. The logs show the read ending over a second after that. The limit dates from when such a report could be a lie.

**Fix.** Its [proof](210-a-limited-nodes-word-on-versions.md) now counts later too. Two things keep that from harming a whole pair.

- The signer must not be revoked, or a stolen key could stop any shard at any time.
- A proof is checked only if the primary lacks that version, and only once for each connection and shard. So neither a failover nor a flood of forgeries keeps a lane busy.

**Test.** `a_late_claim_stops_a_whole_pair_unless_its_signer_is_revoked`, which fails without the fix.

**Cost.** A node with a server's key that is not yet revoked can now stop a whole pair.

A report after yet another change of primary, or with a revoked signer, still showed nothing. That is [196](196-a-node-was-not-believed-late.md).

Found by: a run of the tests under load.
