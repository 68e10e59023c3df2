# 216: a node with a server's signature can stop a shard

**How it shows.** A limited node shows a [proof](210-a-limited-nodes-word-on-versions.md) of a version that the shard does not have, and the shard refuses every volume until `accept-loss`. No answer is wrong.
The proof takes a server's key. A revoked one counts from a server's start until it is in sync with a partner, and `a_revoked_servers_key_stops_no_shard_of_a_restarted_server` is expected to fail.
By reading, a proof from a copy of the cluster with the same authority does the same, and so does one from before a `restore` that gave writes up.

**Why it stays.** A true proof from before a rotation has the same bytes as one that a thief signs afterwards. No fix was built.

| option | why it lost |
|---|---|
| never believe a revoked signer | after a rotation and a loss, [only that node](196-a-node-was-not-believed-late.md) would be refused, and the others would read old blocks |
| sign the epoch too | an outage of the coordinators ends an epoch, and disks that went back may not know the one in which the write was made |
| believe a key only for terms from before its revocation | the map would need each shard's term for each revocation, and the thief can still name an earlier gap |

Found by: reading the fix of 210.

## Closed for revoked keys

Since a majority witnesses every write, a proof adds something only if the coordinators were set back too. A map that has a key's revocation is later than all that the key truly signed,
so its floors say as much as any such proof. A server now ignores a signer that **its map** lists as revoked, behind a witnessed floor. A revocation that it knows only from elsewhere,
as from `revoked.txt`, does not count before it has paired, since the map may then be the old thing.

**Tests.** `a_revoked_servers_key_stops_no_shard_of_a_restarted_server` was the expected failure, and passes. `a_revoked_signer_counts_while_the_map_is_older_than_its_revocation` holds the other side.

**Cost.** Each lane keeps the map's revocations. `restore` carries revocations into a map that may have given writes up. A node whose signer was revoked is then refused alone, and stops nobody else.

**Left.** A proof from a copy of the cluster, or from before a `restore`, by a key that still holds: `a_proof_from_a_copy_of_the_cluster_stops_no_shard`. Neither suggestion was built.

- Signing the history's id does not tell a copy from the original, since a copy of the disks has the same id.
- A pause that an operator dismisses is what `accept-loss` already is. A proof from before a `restore` is true, and is the one thing that can expose a `restore` from an outdated disk.

## An attempt that failed

A server was made to let no limited node's proof stop others behind a witnessed floor, with one more filter in `proved_version`. The copy's proof then stopped nothing.
But three tests of tests/security/claims.rs failed, `a_revoked_signer_counts_while_the_map_is_older_than_its_revocation` among them: a shard that a node had proved to lack a write went on serving all others.

That is a wrong answer in place of a stop, so it was undone. A copy's proof has the same bytes as one from a future that this cluster has lost with its coordinators, so no rule can take one and refuse the other.
