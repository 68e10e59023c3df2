# Stray stores, and the commands that give up data

Both were found by running an operator's accidents on real processes, with 256 tagged blocks read back after each.

## A store in the wrong directory

`identity.toml` and `map.seen` said whose a directory was, and `blocks` said nothing. With another cluster's `blocks` copied over
server 0's, the cluster was `healthy`, the audit was clean, and 112 of 256 reads gave the other cluster's bytes. If that cluster had
written more, 208 did, and the good mirrors were overwritten. Two clusters that do the same things reach the same terms and
versions, and a resync compares only versions.

| option | why not, or why |
|---|---|
| Put the store's random id in `identity.toml` | No format change, but a staging copy has the same id, and a half-copied directory has no `identity.toml`. |
| Put the epoch in the store | It is known only after the store has opened, and changes while the server runs. |
| Compare checksums in a resync | It shows that two disks differ, and not which is ours. |
| A label in the heads: the owner, and a random number for each start | Kept. A start writes all heads anyway. The owner needs no other file. A copy gets a number of its own as soon as it runs, and until then it is only an old disk. |

The directory lists its last 32 numbers, so that restoring `blocks` alone still works. On a full disk the list cannot change, and the
last number is used again.

A whole directory from a staging copy is refused through its `map.seen`, and passed once that was deleted. See [restores](restores.md).

## A store that is overwritten while it is open

`cp` and `truncate` keep the inode, so the check of the files passed, and `ok-to-stop` approved the partner of a server with an empty
file. inotify would see any foreign writer, but a tool that flips one bit would then stop a server that can mend itself. So the thread that
checks the files also checks that the store has not shrunk, and that no head has gone back or changed its label. It reads the heads only if the
file's time has moved. A small backup of the same start can slip in between two looks at a busy server, and then counts as damage.

The label added 16 bytes to a header with 2 to spare. The test of the longest head caught that, and pages lost 16 bytes.

## Giving up more than is gone

The map knows who was in sync, and not what is on the disks. So `accept-loss` on an empty disk turned 256 blocks that the running
partner still had into zeros, and `declare-lost` said "whole" of a mirror that had come back empty. The runbook had a sentence about the first.

Refusing `accept-loss` whenever a partner is better was the first idea. One server can be better for some shards and worse for others,
and then neither command would go through. So the command asks both disks, and chooses for each shard. Ranking by position alone
is wrong too: a resync gives its target the primary's position before any block, and a salvaged store keeps its own. An incomplete
copy therefore beats only a blank one.
