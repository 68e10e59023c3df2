# 196: a node was served an older block than it had seen

**How it showed.** A pair wrote [with no witness](103-a-witness-for-every-commit.md), and both its disks went back. The writer was frozen meanwhile. In the simulator, the older block was served in three ways.

- The primary changed once more before the writer woke.
- Another node had already reported a version of the new term.
- The writer's report stopped the shard while the coordinators were down. Then the writer and the primary died, and the next primary knew nothing.

A limited node whose proof had a revoked signer was not heard at all.

**Cause.** A primary compared only the highest report, and only with the position at which its own term began. Its refusal lived in memory until the map had its floor.

**Fix.**

- Each term's mark adds a gap to the shard's state: from the disk's position to that mark. No version in a gap has committed, unless it was lost. The gaps travel with the receipts in a resync.
- Each report is compared with the gaps as it arrives, whatever the server's role.
- A server stores the lost version, and the primary tells its followers, which do the same if they lack it too. No such disk serves until `accept-loss`.
- A report with no valid proof counts against its own connection. That node is refused the shard, so a lie harms nobody else.

| option | why it lost |
|---|---|
| gaps in the map | a new format for the coordinators' log and for `map.known` |
| the node remembers each block's version | memory without bound in a long outage, and other nodes are still served the old blocks |
| the node names its last block, and the server compares that | a later write of that block hides the loss of the others |
| refuse a node whose version is older than every gap | one that had only been idle for long would fail with whole disks |

**Tests.** `a_node_exposes_a_loss_after_further_changes_of_primary`, `and_after_another_node_has_reported_a_later_version` and
`a_refusal_outlasts_its_primary_and_its_node_though_no_coordinator_has_heard_of_it` in the simulator, and `a_node_that_is_not_believed_is_refused_the_shard_and_nobody_else_is` with real processes.

**Cost.** The store has a new kind of entry, so an earlier build refuses it. Each mark and each start of a resync carries up to 128 gaps, about 2.5 KB at most. `ToMirror::Lost` is a new message.
A `restore` names a loss that a disk knows of as a risk. A node that is refused alone must be restarted, and `status` does not show it.

**Left**, as part of 103. A node that stays away for 128 changes of a shard's primary shows nothing. Nor does one that dies together with its primary, before any disk has synced its report.
`a_node_exposes_a_loss_after_any_number_of_changes_of_primary` and `a_node_exposes_a_loss_though_it_dies_with_its_primary_before_its_report_is_synced` are expected to fail.

Found by: reading the fixes of 187 and 191.
