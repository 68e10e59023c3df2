# PostgreSQL: the WAL on the volume, in place of the stamp

In 0.3.0 an instance was a data directory, its tablespaces' directories and a volume, and all had to be of one moment. A random
stamp proved that. A commit waited for two local syncs, a read and two writes of it, so read-write pgbench ran at 0.08 to 0.28 of
the local disk's speed, and the host's disk still held the only copy of the commit. Each new way to mix up directories had needed a
new check. db9064b5 makes the volume the instance, and the directory a copy that each start makes anew. The stamp, the
machine's identity, `adopt` and the checks of directories went, and 364 and 370 with them.

## One rule

The volume is always what a disk could be after a power cut. So wherever PostgreSQL relies on an fsync of something that the WAL lacks,
the agent stores it, and nothing is stored before the WAL that it rests on. A skeleton after each checkpoint, as first planned, was not
enough. Going through PostgreSQL's fsyncs found these:

| also stored at once | or else |
|---|---|
| each update of `pg_control` | a crash looks like a clean stop, and a standby opens before it is consistent |
| a slot's creation, advance and drop | a slot comes back with an xmin whose rows are vacuumed |
| a timeline's history, and the signal files | `pg_control` names a timeline that nobody knows |
| an archived segment's status | the usual `test ! -f` command fails for ever on the second offer |
| sizes, in `smgrimmedsync` | an index that was built across a checkpoint is cut short |

## The WAL's format

The roofline for a commit is the longer of one local fsync and one volume write.

| option | verdict |
|---|---|
| Segments' pages at fixed places | Each commit rewrites the last page, and writes of one block take turns, so no two groups are in flight. A torn tail must be erased, and each timeline is a special case. Not built. |
| A log in which each group starts a block | A commit of 500 bytes keeps 8 KiB for as long as a slot lags. Not built. |
| A log whose last, partial block goes to 16 spare blocks in turn | Chosen. It wastes 32 bytes a block. |
| Backends copy WAL into shared memory | It needs a ring, and copies under `WALWriteLock`. The agent reads the page cache instead, between PostgreSQL's write and its fsync. |

Each block names its run, and the head says where that run began. So what an earlier run left beyond a gap never counts, and a start
erases nothing. The same lets chunks be used again without a discard for each block.

Recovery hands each record that the volume lacks to the agent, just before applying it. That one hook serves standbys, archive
recovery, and commits that were only flushed locally. The plan was to copy the local tail before recovery, but only PostgreSQL
knows where valid WAL ends. Copying the pages that recovery *reads* would be wrong: their zeros would later be laid over local commits.

The gate needs no position from backends any more. WAL is announced before it is flushed or replayed, so "all that was written when the
letter came" covers hint bits too.

## A directory that is deleted while PostgreSQL runs

Trusting a scan would be worse than 0.3.0: `rm -rf` during a checkpoint would store an empty skeleton, and the next start would free every
page. Three things prevent that, and none of them compares directories.

- Sizes come from the agent's own table. An extension from any other size ends the agent.
- A file leaves the skeleton only if PostgreSQL removed it. The backend defines `unlink`, `rmdir` and `rename` itself, and notes a hash of the path in shared
  memory. A letter for each would make a rollback wait for the agent.
- A segment is read only while it has a link, and its first page has the right address.

Each failure is a crash, and the restart makes the directory again.

## Tablespaces are in place

Their directories would hold only sparse files. Keeping the links would need the same paths on each host, let a rebuilt instance share
directories with a frozen one, and bring back the unmounted disk. The cost: `temp_tablespaces` no longer reaches another disk, and a stock
standby needs `allow_in_place_tablespaces`.

## Conversion

One path serves `initdb`, a stock instance, a base backup and earlier releases. Local relations are copied, the used segments become
files of the skeleton, and one write of the head, over the old stamp, ends it. Real instances of 0.2.0 and 0.3.0, each stopped and killed
under pgbench, converted and were then rebuilt with every acknowledged commit. The tests make those formats by hand, as they have no old build.

## Speed

[The figures](figures-of-0.4.0.md#postgresql) miss every goal. On 32 quiet cores 0.3.0 had 0.08 to 0.11 of the local disk's speed, in an earlier
measurement, and this has 0.20 to 0.46. What is left is the one write: after its local flush of 0.15 ms, a lone commit waits 1.5 to 1.8 ms for the volume,
and 0.7 allows about 0.5 ms. At 64 clients it waits 6 ms, while it holds one of only 20 branches' rows. We have not traced where that time goes.
The servers commit the WAL's blocks together with pages, which nobody waits for, so letting it go first is the next thing to try.

0dfd0c00 let WAL that no commit waits for gather for 2 ms, to save the write of a partial block for each group. With `synchronous_commit = local`, in transactions a second:

| clients | 1 | 8 | 64 | 200 |
|---|--:|--:|--:|--:|
| gathered, two runs | 624, 538 | 2,857, 2,981 | 5,968, 6,861 | 5,372, 6,002 |
| sent at once, one run | 575 | 2,928 | 6,706 | 4,851 |

That is no gain that would pay for a time constant and a third watermark, so it was taken out.

## Wrong guesses

- A restart after a crash was to stay away if another *node* had attached since. An existing test, in which a stand-in attaches, showed
  that a failed start elsewhere would then keep PostgreSQL down. It now compares the version of a block that only a start or a rebuild writes.
- The first test of a torn tail discarded the full block with a commit, and the commit survived. Its partial block was still among the spares.
- The sparse files need no fsync, but PostgreSQL's `stats` test wants a checkpoint to count one. The volume's sync now counts.

## Power cuts of the host

`tests/postgres/power_cuts.rs` preloads a library that keeps what each local file held at its last flush. A cut puts back all unflushed pages, or a random half. Names and lengths stay, so lost renames are not tried.

Under `synchronous_commit = local`, pgbench lost no commit, and neither did 20 commits made while the WAL had no server. With the library ignoring `fdatasync` all 20 were lost, so they were only local.

**One path did lose commits, at any level.** An instance that is moved after a crash has its WAL in the skeleton, not in the log. A start wrote those segments without a flush,
and the next start took any file of the right length for one that had grown. We rebuilt such an instance, failed its first start on `pg_hba.conf`, and cut the power.
Recovery ended at the first lost page, and PostgreSQL came up without a committed table.

Those segments are now flushed before the directory counts as the latest run's. Comparing them at every start would not do, as the last one does grow. It costs a flush for each, once.
