# A clone lies with its root, and a flatten changes no version

**Problem.** Each standby or staging copy was an export and an import: days at 30 TB, and as much space again. A snapshot could be read at once, but a database must write to recover.
Whatever gave a writable copy had to leave a plain volume's hit and miss alone, and give the copy the victim cache, since that is why anyone runs a database here.

## Where a clone's blocks lie

A block's shard is a hash of its address, and the address has the volume's id. So a clone's block 7 and its parent's block 7 would be on different servers.

| option | what speaks for it | why it lost or won |
|---|---|---|
| The node asks the clone's shard, and then the parent's | No server changes, and a flattened clone is a plain volume | Two round trips for each inherited miss. Worse, the clone's primary has never seen the bytes, so it cannot check an eviction: no victim cache, or any node can poison it. Only read |
| The clone's primary asks the parent's | Nodes do not change | Every server needs a link to every other. Only read |
| The id names the family in some of its bits | The hash stays a pure function | An id has 24 bits, snapshots use them up, and "deleted" means "below the last id and not listed". Only read |
| **Each process looks the root up** | One primary has the clone, its parent and all their keeps | It won. It costs a look-up wherever a shard is computed, in some 25 places |

The look-up is a table of two levels that a process's threads read without a lock, and that is empty until the first clone. A local hit does not use it, as the handle has the root.
It never forgets a clone: a queued request whose shard changed at the deletion would confirm another shard's write. A server that starts later has no such memory, so a node reads its "not the primary" as "deleted".

Older libraries would look in the wrong shards. Raising the oldest version would restart every database, and a refusal by the server would come only after the routing. So the list of volumes leaves clones out when it is written for them.

## The version of an inherited block

| option | why it lost or won |
|---|---|
| Zero, as for any unwritten block | No rule changes. But "write if it is at zero" is how programs create a header, and would overwrite inherited data |
| The parent's cut, as the trial proposed | It is a true place in the shard's history. But the marker goes with the parent, and the version must outlast that |
| **A constant, 1, and zero for a hole** | It won. It is no write's version, so two checks for lost writes must pass over it |

## Flattening

The plain way writes each inherited block to the clone. Then every version changes beneath a running database: its cached blocks are recalled, and its conditional writes fail with no other writer in sight.
Each snapshot of the clone would keep a second copy, and the next increment would be a full one. That was only read, not built.

So the copies go under a second, hidden id, the base, which a read tries first. Nothing that a user can see changes. The price is a discard in the base after each block's first write, off that write's path, and that old libraries never see the volume.
The steps are a fold's, with the same query and the same tool, so a killed command leaves no state but the copies.

Promoting the clone to own its parent's blocks, as ZFS does, would copy nothing. It needs the parent's volume to be the dependent one afterwards, and that is the one in production.

**Any order, or a refusal.** A deleted parent could stay hidden until its last clone goes. That is how other systems grew chains that nobody could see. Here the deletion is refused and names the flatten, and a chain ends at 8.

**Listing.** Every block that a snapshot has also has a version in its volume, if only a discard's. So a primary lists a clone's inherited blocks by walking its ancestors' volumes, and never their snapshots, between which blocks move.
Exports, NBD's block status and a shrink then needed no change. A shrink discards inherited blocks one by one. Lowering a bound would be quicker, but an increment would miss those holes.

**After an accepted loss** clones go on. Failing every inherited read would stop them all for one shard's loss, while plain volumes go on with old blocks.

## Figures

**A plain volume,** at the commit that added clones and at the one before: `onecopy-compare goal one-hit` and `two-servers`, `--duration 2s`, `quick` builds in turn on 32 idle cores of an AMD EPYC. No clone existed.

| four runs | before | after |
|---|---|---|
| one RAM hit at a time, mean µs | 31.9, 31.6, 27.9, 31.0 | 31.0, 25.1, 31.7, 33.1 |
| flat out with 31% misses, CPU µs a read | 46.4, 45.2, 46.0, 49.4 | 48.1, 46.2, 47.9, 45.3 |
| flat out, thousands of reads a second | 609, 625, 617, 570 | 349, 613, 592, 365 |

The costs are within the noise. The two low rates are of runs that took 1.6 s longer at the same cost for each read, so something stalled. That is unexplained, and none of the four earlier runs had it.

**A clone.** `cargo test --test snapshots -- --ignored --nocapture calls_in_a_clone` has it take turns with a plain volume: three servers, flushes of 500 µs and reads of 250 µs.
These are medians of each run's first round, from a development build on three cores of a crowded host, so only a pair's ratio means much.

| µs, plain / thin clone | run 1 | run 2 | run 3 |
|---|---|---|---|
| RAM hit | 32 / 32 | 31 / 31 | 31 / 31 |
| flash read, inherited | 362 / 369 | 367 / 373 | 355 / 373 |
| a block's first write | 3,864 / 3,449 | 2,895 / 2,906 | 2,505 / 2,505 |
| `volume clone` of 30 TB, ms: median and most of 30 | 27, 37 | 43, 59 | 41, 61 |
| `volume flatten` of 128 MiB, s | 1.06 | 1.15 | 1.06 |

A flat clone's reads were the same. Its first write took 0.86 to 0.95 times the plain one, only because the discard that follows it delays whichever write comes next.
On that host a first write after a snapshot took 1.13, 1.19 and 1.15 times a plain one, against a goal of 1.25. So the store still does not hand the old slot over.

**Faults.** One run of `chaos --mixed full` made 28 clones, flattened 31 times and read clones in full 143 times, and one with damaged disks 36, 23 and 161. A third found [an old false alarm of `audit`](bugs/1560-an-audit-met-a-marker-twice.md).

## Wrong guesses

- *One function can say whether a block is current, for the cache and for a resync.* The resync compares the disk's version, which is zero, and was told 1. So it [did not undo a first write](bugs/1561-a-resync-kept-a-clones-dropped-write.md) that a failover had dropped, and that write came back.
  3,000 random seeds missed it, and a scenario for another guard found it.
- *Only a term's gaps would take version 1 for a loss.* So did the check of a shard's first term, whose disk began at zero. One seed in 3,000 found it.
- *The tools find a shard by the map.* `where`, `audit` and `recover` build theirs from the servers' statuses, with no volumes. With two servers either one answers, so only a test with three showed it.

## What other systems got wrong

| failure | test |
|---|---|
| Collection frees what a clone needs, or races with its making | `no_deletion_of_another_snapshot_…`, `a_clone_and_the_deletion_of_its_parent_…` |
| Clone, delete the parent and repeat builds a hidden chain | `cloning_flattening_and_deleting_…`, `a_chain_of_clones_ends_…` |
| Holes go missing after a truncation; a resize breaks a copy | `a_shrink_leaves_holes_in_a_clone_…` |
| A copy races with writes; half of one is taken for whole | `a_flatten_that_is_killed_…`, `a_flatten_does_not_count_on_a_write_…` |
| It needs space just when there is none | `on_a_full_disk_a_clone_is_made_…` |
| It is not rebuilt, or not checked | `clones_outlast_every_disk_…`, `a_lost_block_of_the_parent_…` |

## With backups, rollbacks and a replica

A script drew operations at random on a volume and up to four clones, and kept a model of each: writes and trims over NBD, resizes, snapshots, clones of clones, deletions, killed servers, and rounds to a second cluster.
Two runs made 14 clones, 12 increments of clones whose chains were imported, 8 rollbacks of clones, 5 flattens and 7 promotions. Four flattens or rollbacks were killed and run again. All 131 exports equalled the model, and both audits were clean.

## Tried against it

An independent test ran random commands on up to six related volumes and nine snapshots, each volume behind two NBD gateways with small caches, and compared every read with a model.
The commands were writes, zeros, snapshots, clones, resizes, rollbacks, deletions, increments, and flattens under writes, which were first killed.

| faults | clones | flattens | rollbacks | whole images compared |
|---|--:|--:|--:|--:|
| 35 kills, 9 of them with an emptied directory, and 13 freezes | 19 | 11 | 25 | 178 |
| with a disk tier: 40 kills, 18 freezes and a drain | 23 | 15 | 27 | 201 |

No block was wrong, and both audits were clean. These held too:

- A lost inherited block stayed lost through a trim, an export, a snapshot and a rollback, and kept a flatten from ending.
- A clone was replicated to a volume of the same id in another cluster, and back.
- Under pgbench at scale 20, with a node's credential, a clone became a standby and another a separate instance, which was cloned in turn. The first two were flattened as they ran, and their parent deleted.
  All had balanced books and a clean `pg_amcheck`, and only the original wrote to the archive.

One thing failed: [a node's credential could not list a large clone](bugs/1550-a-large-clone-could-not-be-listed.md). Such a listing's cursor also tells its holder of one block number in 1,024 that the parent's volume has written.

## What can follow

A restore cannot open a clone that no list has, since no disk names its root. The marker could hold that.
