# Restoring the coordinators

## The problem

The manual said to delete `map.seen` on each server if only a backup of the coordinators was left. Tried on running processes, that
failed both ways. If any server had restarted since the backup, its disk held a later term, and it refused for good. And a staging
copy's directory, rightly refused, was accepted once the file was gone: 208 of 256 reads were wrong. A server cannot tell the two cases
apart. Only someone who sees all the disks at once can.

## Options

| option | why not, or why |
|---|---|
| A flag that makes a server forget its mark | The deleted file under another name. |
| An unmarked disk joins as a mirror, compared by checksum | Safe for a staging copy, but after a restore every disk is unmarked, and nobody leads. |
| Add a large number to every term and volume id | Needs no survey. But the backup's in-sync sets are stale, so an outdated mirror could lead, and servers erase the volumes whose ids were skipped. |
| An order to the running coordinators, listing marks to accept | Marks are ordered by position, so a node at the same mark would be told of no change, and old directories would still be of this history. |
| Survey, plan and apply on stopped directories, into a new history | Kept. It adds no message, and the checks that keep histories apart shut out every node and disk that the plan did not see. It costs a stop and three commands. |

## What the plan decides

Disks of one epoch cannot have forked, so the plan takes those, and any that the backup provably precedes in that epoch. A server that was
down across a cold start looks like a staging copy, and must be left out and refilled.

Disks rank by completeness, term and position. The best leads alone, since nothing shows whether its partner was still in sync.

A volume that the backup lacks keeps its id as `recovered-ID`. The awkward case is a backup that was started first and given a new volume,
with a lost one's id. So the ledger remembers the last id from before the epochs in which no server proposed anything, and the plan
trusts no later name that has blocks.

## Still open

A damaged `map.seen` used to be cured by deleting it, and now costs a refill or a restore. If only staging disks are surveyed, or the
backup is staging's, the plan cannot know.
The entries for bugs [140](bugs/140-restore-takes-an-outdated-disk.md) to [146](bugs/146-restore-forgets-the-map.md) say how the plan has changed since.

## Edge cases in 0.4.0

A coordinator whose files go away saves its map there too, and its next start uses that, unless it was waiting
because the others hold another history, or `restore apply` has run for it since. If `apply` did not find that map, the first start sets it aside. If that fails too,
it warns, and leaves the file `restored` in its directory, so that each start tries again.

An order in the backup that is not known to have committed is dropped. A backup of 0.2.0 does not show that, so its orders count only as far as a surveyed server has seen them. Servers of 0.1.0 cannot tell, so its newer volumes come back as `recovered-ID`.

`apply` refuses a disk that has changed since its survey, and can be repeated. Until a server has run under a plan, you can make another and apply it in
that one's place. A server that is still down can also take part in a later restore. Run by root, the commands give the files that they make to their directory's owner, and a new directory to its parent's, as they end. So run one that was interrupted again. In one of root's, make it as the processes' user first. A coordinator's old map stays in its directory, as `map.log.before-HISTORY` and `positions.before-HISTORY`.

`plan` refuses disks of two [epochs](../docs/coordinators.md) unless some server went from the one on to the other. It also refuses a disk tier that has lost its flash. If you are sure that no disk is from a copy of the cluster, add
`--no-disk-is-a-copy`, which also clears `superseded`, unless the surveys show signs of coordinators that were set back. It does not cover a server with no shard, which may have accepted such a map.

A plan can tell that a disk is itself a backup only if another disk, the coordinators' backup or [a host's note](../docs/disk-format.md) has seen further. So survey each disk on its own host, at the path that its server used.
A survey looks for the notes where a server would, and in `/var/lib/onecopy-state`. The plan lists the servers for which none was found.
