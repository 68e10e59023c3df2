# PostgreSQL: a new timeline when the volume has gone back

After a rollback, a promotion or an import, 0.6.0 wrote the same LSNs of the same timeline again. That spoiled archives, standbys, incremental backups and subscribers,
all without an error: bugs 2503, 2508, 3002, 3003 and 3402. PostgreSQL's own answer to two histories is two timelines.

## Knowing that it went back

The skeleton already named its volume. It now also has the map's count of rollbacks and a sum of the accepted losses, in a trailer that 0.6.0 passes over. The skeleton goes back with the volume, and the map does not.
The start decides, and not `rebuild`, so WAL and signal files can still be brought. For a skeleton of an earlier release only `rebuild` can tell, and it leaves its verdict in `onecopy_run`. So an upgrade in place begins no timeline.

The same trailer says that a timeline is owed, until `pg_control` names a later one. One write of the head stores it with the new counts, so a kill leaves both or neither.

## Making PostgreSQL begin one

| option | verdict |
|---|---|
| `recovery.signal`, with the instance's settings | Its `restore_command` fetched the undone WAL, and the undone row came back. |
| `recovery.signal`, with settings forced in the postmaster | PostgreSQL removes the file before the timeline counts. And with `hot_standby = off` there, `pg_ctl start` would return before it takes connections. |
| **A hook in the startup process that asks for archive recovery** | Chosen. No file has to be kept in step, and the forced settings end with that process. |

Archive recovery has three side effects, which the patch turns off for this case. It would empty unlogged tables after a clean stop. Its checkpoints would remove WAL that the archive lacks, which no case showed until a test held the archive up across a snapshot.
And it would archive the last segment as `.partial`, which a second rollback to the same snapshot would do again under the same name, stopping the archive.

## Which number

Two rollbacks to one snapshot find the same volume, so both would choose timeline 2.

| option | verdict |
|---|---|
| Ask the archive | Done if there is a `restore_command`, for histories alone. Most primaries have none. |
| A random or clock-based number | Standbys fetch every history in between, and a recovery stops looking at the first that is missing. |
| Keep the highest timeline in the map | Exact, but it needs a new order that a node may give, and the coordinators at each promotion. |
| **Pass one number for each rollback** | Chosen. |

Each number that is passed gets a stand-in history. Whether the archive has the real one is unknown: a rollback may have been followed by no start. Without it, a recovery to `latest` would silently end in the abandoned history.
With it, a command that never replaces a file would fail for ever. A command that does replace files may replace an abandoned timeline's history, unless `restore_command` is set.

## Files that the archive may have

The first design gave up only stand-ins, right after the archive had taken the new timeline's history. Then the test of two rollbacks failed by chance: a segment was due at the snapshot and archived just after it, so the archive stopped as before.
A small history that gets through says little about a segment, and a segment that is wrongly given up is a hole. So one rule now covers stand-ins and the files that were due. A refusal lets later files go first,
and the file counts as archived after eight refusals, with another file taken between each two. An outage counts as one, however long it lasts. Until then the volume keeps the WAL from that segment on.

That lost a segment of which the archive had half ([4105](bugs/4105-half-a-copy-counted-as-archived.md)). So the eight refusals are now for stand-ins alone, and any other file is compared.

## Logical replication

It ignores timelines. Slots are invalidated and not dropped, as Patroni would make a missing one again, and its consumer would go on.
Subscriptions cannot be disabled before the launcher starts, as that needs a database. Setting `max_logical_replication_workers = 0` for every instance would make a later `CREATE SUBSCRIPTION` do nothing.
So it is set only if `pg_subscription` has a page, and the launcher reads the file again when it starts.

## What is left

Without a `restore_command`, a number can still be used twice: after two imports of one backup, after a failover in the undone history, or if a crash in the first start made that skip a number. Stock PostgreSQL has the first two.
A planned change of site also costs the logical slots, as a clean stop does not show that the original never ran again.
