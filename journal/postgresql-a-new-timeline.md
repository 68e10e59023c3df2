# PostgreSQL: a new timeline when the volume has gone back

After a rollback, a promotion or an import, 0.6.0 wrote the same LSNs of the same timeline again. That spoiled archives, standbys, incremental backups and subscribers,
all without an error: bugs 2503, 2508, 3002, 3003 and 3402. PostgreSQL's own answer to two histories is two timelines.

## Knowing that it went back

The skeleton already named its volume. It now also has the map's count of rollbacks and a sum of the accepted losses, in a trailer that 0.6.0 passes over. The skeleton goes back with the volume, and the map does not.
The start decides, and not `rebuild`, so WAL and signal files can still be brought. For a skeleton of an earlier release only `rebuild` can tell, and it leaves its verdict in `onecopy_run`. So an upgrade in place begins no timeline.

The same trailer says that a timeline is owed, until `pg_control` shows that a recovery has ended on a later one. One write of the head stores it with the new counts, so a kill leaves both or neither.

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
| Pass one number for each rollback | The first choice. It guesses what the undone histories did, and was wrong after a crash ([4104](bugs/4104-a-crash-in-the-first-start-skips-a-timeline.md)), an import ([4102](bugs/4102-an-import-reused-a-rollbacks-timeline.md)) and a failover. It stays as the least, for coordinators of version 7 and restored ones. |
| Have a start choose its own unfinished timeline again | It mends only the crash, and the log would have to begin one timeline twice. |
| A number that the map has already, such as the volumes' revision | It never goes back, but each snapshot and round raises it, and each number in between needs a file. |
| **Keep the highest timeline in the map** | Chosen. It was first put off, as it needs a new order that a node may give, and the coordinators at each promotion. But all calls wait without those anyway. |

The order raises a counter to at least a number, and says what it was before. The counter is named by the system identifier, which standbys, backups and imports share.
An instance that has gone back asks for the number that it would take, and goes on past the answer until it gets one. Any other promotion did so too at first, which spoiled `pg_receivewal`'s archives ([4350](bugs/4350-a-passed-timeline-cut-a-recovery-short.md)). It now only tells its number. That comes before the timeline's first byte, so a crash, a frozen process or a repeated order only leaves a number unused.
A start, a standby that follows another's timeline, and an instance that runs through the finalize ([4241](bugs/4241-a-timeline-from-before-the-finalize-was-reused.md)) raise it too. A copy that is about to get a new identity does not, or each staging clone would cost the original a stand-in.

Each volume has one line in the map, and a counter's value is the highest of its lines. A table by identifier was simpler, but any credential could have filled it.
A deleted volume's line stays, as its backup may be imported. The oldest of those go at 8,192 lines. Whoever may write some volume and knows an instance's identifier can raise its counter, which makes its next promotion write that many stand-ins.

Each number that is passed gets a stand-in history. Whether the archive has the real one is unknown: a rollback may have been followed by no start. Without it, a recovery to `latest` would silently end in the abandoned history.
With it, a command that never replaces a file would fail for ever. A command that does replace files may replace an abandoned timeline's history, unless `restore_command` is set.
Stand-ins reach the archive after the real history, and the lowest last, or a standby would head for one ([4242](bugs/4242-a-stand-in-history-stranded-a-standby.md)).

## Files that the archive may have

The first design gave up only stand-ins, right after the archive had taken the new timeline's history. Then the test of two rollbacks failed by chance: a segment was due at the snapshot and archived just after it, so the archive stopped as before.
A small history that gets through says little about a segment, and a segment that is wrongly given up is a hole. So one rule now covers stand-ins and the files that were due. A refusal lets later files go first,
and the file counts as archived after eight refusals, with another file taken between each two. An outage counts as one, however long it lasts. Until then the volume keeps the WAL from that segment on.

That lost a segment of which the archive had half ([4105](bugs/4105-half-a-copy-counted-as-archived.md)). So the eight refusals are now for stand-ins alone, and any other file is compared.

## Logical replication

It ignores timelines. Slots are invalidated and not dropped, as Patroni would make a missing one again, and its consumer would go on.
That was first done at the end of recovery, which a standby may never reach or may get round ([4351](bugs/4351-a-standby-hid-that-it-had-gone-back.md)). The agent now does it at the first start.
Subscriptions cannot be disabled before the launcher starts, as that needs a database. Setting `max_logical_replication_workers = 0` for every instance would make a later `CREATE SUBSCRIPTION` do nothing.
So it is set only if `pg_subscription` has a page, and the launcher reads the file again when it starts.

## What is left

Without a `restore_command`, a number can still be used twice by copies that share no cluster: one in another cluster, or a standby on files ([4106](bugs/4106-another-cluster-reuses-a-timeline.md)). Stock PostgreSQL has that limit too.
A planned change of site also costs the logical slots, as a clean stop does not show that the original never ran again.
