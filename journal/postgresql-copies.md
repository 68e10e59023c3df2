# PostgreSQL: telling an instance from its copies, before it attaches

0.2.0 had three holes. A tablespace was on the volume whenever `use_onecopy` existed, so adding the file gave 109 of
100,001 rows. The stamp could be read only after attaching, so a stranger that was refused had already ended a frozen
original. And a copy made since the last checkpoint had the right stamp.

## Where a tablespace's home is recorded

| option | why not |
|---|---|
| a tablespace option, in the catalog | Recovery cannot read catalogs, and a standby would inherit the choice. |
| a second file beside the marker | An unmounted directory loses both, and then looks like a new local tablespace. |
| on the volume | It cannot speak for a start without the extension. |
| in the data directory | chosen |

A tablespace without a record is judged by its files, since a fork on the volume starts with a signpost. That one rule
converts 0.2.0's instances, replaces a lost record, and covers the moment in `DROP TABLESPACE` when there is none, so
there is no migration to interrupt. Its first version took a page of zeros for no evidence. The test then started a
crashed instance on the wrong side: all its pages had still been in `shared_buffers`. Zeros that take up disk space now
count as local.

While it runs only the record counts, so a slip with the marker costs nothing until the next start names it.

A PostgreSQL without the patch would replay the WAL into the sparse files. Changing `PG_VERSION` or the control file's
version would stop it, and every stock tool too. An unknown setting in `postgresql.auto.conf` is what the user would
delete first. But since version 12 it refuses to start beside any `recovery.conf`, so we leave one that says why.

## Checking without attaching

| option | why not |
|---|---|
| Remember the attachment's generation | It changes only at a start, so it cannot tell a snapshot of this run from a reboot. |
| Keep the stamp in the map | Each checkpoint would need the coordinators, and their log would grow with time. |
| Let an unattached node read one block | It puts an exception into the rule that carries exclusivity. |
| List a block's version, as a node already may | chosen |

The directory learns a version only after the write, and must survive a crash in between. Accepting "any later version"
while a write is pending would let through a snapshot from that moment. So two blocks are written in turn, and the
directory names the one that is not next. That takes one local write for each change.

The stamp changes every second, and not only at checkpoints, since commits reach the WAL in between. That costs two
small syncs and two block writes a second, on a thread of its own. A failure there is ignored: the first design would
have stopped a PostgreSQL that only read, because a server's disk was full.

## A copy or a reboot

A copy of a stopped instance has the right stamp, so only its place can tell. `cp` cannot keep a directory's birth time.
A snapshot can, but is mounted at another path or from another device. A cloned machine has both, and new network cards.
We left out what changes by itself: the boot id, device numbers across boots, and a container's name and cards. The
firmware's UUID would be best, but only root can read it. A clone that keeps everything, of an instance that has not run
since, is a reboot as far as anyone can see. It has every commit, so nothing is lost if it wins. The exception is a
snapshot from the last second before a crash. Seeing that would take a write to the volume in every commit.

With real 0.2.0 binaries, pgbench was killed after 7,710 commits, and the new build found all of them. Thirty kills at
random moments of a start or under load needed no step. A copy of an ext4 image was refused at the same path, with another
boot id and host name, and with only another boot id once the original had run. The original started under a new boot id.

## Found on the way

- The table of extents was read up to its first unwritten block. An import skips blocks of zeros, so a wholly free group
  hid all later ones. Every group is now read, 256 at a time.
- "Holds other data" looked only at blocks 0 and 1.
- `CREATE DATABASE` extends a fork without asking for a sync, because its later writes will ask. Ours go to the volume.
  Every extension now asks.

## A copy of the volume

A clone or an import has the original's settings and system identifier. Started beside it, it would archive another history under the same names, and consume its slots on a publisher or a primary.
The skeleton now names the volume on which it last ran, so `rebuild` knows a copy. It is not in the head, which a start writes before it stores the edited settings: a crash in between would have left a copy that passes for an original.

| default for a copy | verdict |
|---|---|
| Refuse until a role is named | Restores that follow 0.5.0's manual would stop. |
| Always a new identity | An import that is meant as a restore or a standby would lose its slots and its identity for good. |
| **A clone is separate. An import beside its attached original only has settings turned off** | Chosen. The second can be undone. |

A new identifier cannot be written before recovery, as each segment's header has the old one. So `rebuild` recovers the copy in single-user mode, which starts no archiver, sender or worker.
It then patches `pg_control` and the checkpoint's segment, and stores that segment as a file with an empty log, which is the state after a `move`. A new timeline alone lost on paper: the original's standbys would follow it.

A rollback leaves a directory whose WAL goes on from the volume's. `onecopy_run` has the map's count of rollbacks, and another count is refused.

### An independent test

Eleven clones were taken under load, of which eight became standbys and three separate instances. Each had every commit from before its snapshot, also after its host was lost, and a standby also after a promotion.
These held too: a separate instance from a standby's snapshot with a prepared transaction, a standby of that, a separate instance on timeline 2, a rebuild after a flatten, and a rollback, after which the old directory was refused.

Read, and not run: a volume that began as a clone stays one for `rebuild`. If it is later a replica and is promoted, its instance last ran elsewhere, so the default is to make it separate, which drops its slots.
The map cannot tell that from a clone of a replica that was rolled back, for which the default is right. The manual now says to name the role.

### Figures

From `snapshot create` to the first answer, in single runs of a debug build, with no WAL to replay:

| the table | a standby | a separate instance |
|---|--:|--:|
| 7 MiB | 3.3 s | 6.2 s |
| 789 MiB | 3.0 s | 6.0 s |

## Fifty snapshots

`POSTGRES_SNAPSHOTS=50` was run once, with cells in use. It took 50 snapshots under pgbench, while servers were killed and restarted in turn. Each was exported, imported and rebuilt,
and had every commit from before it, balanced books and a clean `pg_amcheck`. That took 15 minutes on crowded cores.
