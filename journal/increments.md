# An increment is the versions above a cut

**Problem.** An export failed if anything wrote meanwhile, so a running database needed three commands and a snapshot that somebody had to remember. And every backup was a full one, which at 30 TB takes days.

## Which blocks have changed

| option | why it lost or won |
|---|---|
| A bitmap of written blocks, kept by the servers | It is a second record that must survive failovers, resyncs and moves. Where other systems keep one, it has raced with their snapshots. Not built |
| Keep the last backup's snapshot, and list what was kept for it | Every first write then pays for a keep all day, and a backup job that stops fills the disks. Not built |
| Compare checksums with the earlier file | It reads all of that file, and every block's checksum. Not built |
| **The blocks whose versions are above the earlier snapshot's cuts** | It won. The index has them already, mirrors and moves copy them, and the cluster keeps nothing for a backup. A listing still looks through the volume's whole index |

A random model of the winner had held for 50,000 seeds before [snapshots](snapshots.md) were built. It needs two things. A discarded block keeps its version, so the index can never forget those. And a version is never given out twice.

The second fails after an accepted loss, which sets blocks back, and after a restore or a whole cluster that is set back. The trial proposed to compare each cut with `loss_accepted_below`, and the map's history.
That misses a cluster whose disks all return to an older copy: the history is the same, and new writes take versions below the cuts. So the backup has a mark of the map, and the coordinators say whether theirs descends from it, as they do for servers.

## The killed export

| option | why it lost or won |
|---|---|
| Delete the snapshot on a signal | No help after SIGKILL or a power cut |
| A warning, and the next export deletes it | The disks fill until somebody looks |
| An expiry time in the map, which the export renews | Each renewal reaches every process, and clocks would matter |
| **The leader's memory has when each was last asked for** | It won. Nothing is stored, and a new leader only waits another 30 s. A name that begins with a dot marks such a snapshot, as no user can choose one |

If no snapshot can be taken, for whatever reason, the export goes on [as before](export-and-import.md). So a reader's credential, a full disk and an unfinished upgrade need no case each.

## The file

The cuts of many shards outgrow the header, so they are records at the end, beside the lost blocks. `--since` finds both from the end of a file, which also shows that it is not cut short.
It reads the earlier file's lost blocks again, as a disk may have given one back at its old version.

A new kind of record would have made 0.5.0 call a full backup damaged. So the cuts ride in a list of no lost blocks, whose other fields it ignores.

An import reads the newest file first, and takes each block from the first file that names it. Oldest first would write blocks many times, and need discards for each shrink between two files.

## Figures

Three servers as processes with flushes of 500 µs, a `dev` build, and everything on three cores of a busy host. The volume had 2 GiB of random bytes, of which 1% was overwritten at random before each increment.

| run | full backup | increment | its share of the time | of the bytes |
|---|--:|--:|--:|--:|
| 1 | 11.03 s | 0.163 s | 1.5% | 1.000% |
| 2 | 7.13 s | 0.203 s | 2.9% | 1.000% |
| 3 | 7.86 s | 0.200 s | 2.5% | 1.000% |

The goals were a tenth of the time and 2% of the bytes. Taking and deleting the snapshot is a fixed cost, so a very small volume misses the first.

## What other systems got wrong

| failure | test |
|---|---|
| Holes go missing after a truncation and a regrowth | `a_base_and_its_increments_equal_a_full_export_…`, `a_chain_gives_each_block_once_…` |
| The record of changes races with a snapshot under writes | The simulator compares each list with what callers have seen, under every plan. `chaos` does so with numbered writes |
| A snapshot that nobody knows of leaks space | `a_killed_exports_snapshot_goes_by_itself_…` |
| An increment spans blocks that were set back | The loss and the restore in `tests/history/snapshots.rs` |

## Under `chaos`

[`--mixed copies`](rollback-and-replicas.md#what-the-simulator-has-and-what-chaos-has) exports under writes and faults, and imports each chain. A chain goes on through resizes, rollbacks and the volume's time as a replica. No import was of a wrong moment.
