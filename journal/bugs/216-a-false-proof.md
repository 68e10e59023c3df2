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
