# 210: a limited node could stop a restarted shard

**How it showed.** A node that may write one volume said that it had seen a later version than a restarted server's disk had. The shard then refused every volume until `accept-loss`.

**Cause.** A node's word is all that exposes a pair that [wrote without the coordinators](103-a-witness-for-every-commit.md) and whose disks both went back. A server could not tell that from a lie.

**Fix.** Before a primary shows a limited node a later committed version of a shard, it signs the two numbers with its credential, and sends that with its certificate.
The node keeps the latest proof, and shows it with its report. Any server can check it against the authority, with nothing stored. A report with no proof counts for nothing,
and a read-only node's now counts with one. The uncommitted version that comes with a turn gets none.

| option | why it lost |
|---|---|
| believe only a node that may write every volume | where credentials are limited, old blocks are then served, which is worse than a refusal |
| refuse only the node's own volumes | the map has no place for that, and the other volumes would serve old blocks |
| a keyed hash | the key must reach the partner, and outlast both disks and a rotation of credentials. Nodes read the map, so it cannot be there |
| sign only unwitnessed versions | a node is also the only witness when the coordinators go back together with the disks |
| refuse a revoked signer | a rotation would void true proofs |

**Tests.** `tests/security/claims.rs`. A false report is tried with no proof, with the node's own signature, and with a server's for another version and another shard.
The test that a writer is believed used to lie, and now loses a write. `only_a_server_of_the_cluster_can_prove_a_statement` has the forgeries.

**Cost.** A limited node's every write, and each read of a later version than it has seen, takes an Ed25519 signature at the server and a frame with a certificate.
The time was not measured. A server with no partner checks a proof for each shard when such a node connects. `Witness` has a new field, and `Proof` is a new message.

**What it does not cover.** A node that also has a server's key, or a proof from a copy of the cluster. That is [216](216-a-false-proof.md).

Found by: the review of 317d1f6.
