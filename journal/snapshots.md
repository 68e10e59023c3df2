# A snapshot keeps each old block by an ordinary write

**Problem.** A volume in use could not be exported at all, since an export fails if anything writes meanwhile. So every backup or staging copy meant stopping the database, and at 30 TB for days.
Whatever gave a snapshot had to leave the RAM hit and the miss alone, and to be covered by mirrors, resyncs, moves, repair and the scrub without a second version of each.

## Where the old blocks go

| option | what speaks for it | why it lost or won |
|---|---|---|
| A chain of layers: writes go to the top one, and a read takes the newest version in the stack | No copy on a write | Every miss walks the chain, in nine places. Deleting the oldest always needs a merge, which is a second replication protocol, as its copies have no position. The live volume depends on the chain, so a restore without it gives fragments. A commit of the coordinators lies inside the hold. Only read, not built |
| Extend the store's replaced versions | The old slot is still there | They are in no digest, no resync sends them, and each release scans them. Only read |
| **A hidden id that gets each old block just before its first overwrite** | The store, the mirror, the witness and old libraries do not change | It won. It costs a read and a second block for each first write |
| The same, and each disk hands the old slot over | No read and no second block | It needs a new record in the store and both tiers. Not built: the copy [meets its goal](#figures) |

Before any code, a random model of the winner ran 50,000 seeds (8 million checks) with failovers, torn writes, stale lists, deposed primaries, abandoned tries and folds.
Without each of nine clauses it failed within 221 seeds. Those clauses are now guards, or tests of the map's rules.

## Choices on the way

**One moment.** Cutting each shard by itself gives a snapshot that can have a write and lack one acknowledged before it. So all primaries hold the volume's writes first, in memory, and order their markers at the release.
A marker ordered at the hold failed in the model: a deposed primary still answers a tool, and only a commit shows that it was the one to hold. A round that only looks comes before, so that a primary which lags costs no hold.
The tool's steps are a state machine, `Cutting`, which the simulator runs too.

**The marker's address.** Every block number is a volume's to use. A second id for each snapshot would halve the 16 million. So the markers take the top 2^32 numbers, and a volume over 8,160 TiB gets no snapshot.

**The write that waits for its old bytes** joins the held writes, which already keep a block's order, count for settles and end with their connection.
The keep is ordered as the read ends, and the write right behind it, so they share their flushes. Since a keep is right without its write, each asks for its own room.
The old bytes never come from storage RAM, though that would save the read: a node that may write the volume could then choose what its snapshot holds.

**Reading.** With the snapshot's id as the address, a node would need the list of snapshots to find the shard, in its queues, lanes and deadlines, and the list changes under them.
So a read is a new request for the volume's block, and routing, credit and rights are as they were. The handle keeps the snapshot's id for its cache, where it never finds anything, so a local hit gains no branch.

**Deleting.** The first design copied a deleted snapshot's blocks to the older one, and dropped its id at the end. That needs as much room again, just when an operator deletes to get some.
A reserve for folds would have to hold on both disks, while a primary knows its mirror's only by heartbeat. Now each block is discarded as soon as the older snapshot finds it elsewhere, so a full disk first frees what nobody needs.
The primary keeps no state for a fold. The tool has the cursor, and asks for 64 blocks at a time on each server, which is also the pacing. The price is that an interrupted deletion waits for the next command.

**Deleting a volume that has snapshots** is refused. Taking them along would let one mistyped command destroy what was kept against such commands.

## Figures

`cargo test --test snapshots -- --ignored --nocapture --test-threads 1` prints them: three servers as processes, a flush of 500 µs, a flash read of 250 µs. Two volumes take turns, one with no snapshot and one with 100.
These are from a `quick` build of e2547781 on 32 idle cores of an AMD EPYC. A cell is the median of one round in each of three runs.

| µs, without / with snapshots | run 1 | run 2 | run 3 |
|---|---|---|---|
| RAM hit | 23 / 23 | 24 / 24 | 38 / 39 |
| flash read | 296 / 302 | 314 / 320 | 316 / 300 |
| a block's first write | 1,536 / 1,844 | 1,646 / 1,961 | 1,609 / 1,932 |
| a later write | 1,537 / 1,548 | 1,597 / 1,606 | 1,653 / 1,644 |

So a first write takes 1.2 times as long as a plain one, and the goal was 1.25. The difference is one flash read, so with quicker flushes the ratio would be larger.
Under four writers, `snapshot create` took 37 to 43 ms, and at most 53. No write meanwhile took over 14 ms, and the slowest beside `volume list` took as long. Deleting a snapshot of 128 MiB took 0.7 to 0.8 s, and no write meanwhile over 13 ms.

## Wrong guesses

- *"No copy" from a search means that the block is lost.* It also means that the only other holder is away. A write then kept the block as lost, and the returning mirror's good copy was overwritten. A scenario found it. The write now waits.
- *A block that is listed as lost can be handed over as lost.* Both disks may only be failing for a while. In one seed of 3,000, deleting one snapshot so cost another a block. A fold now leaves such a block, with its bytes.
  An overwrite must go through in the end, as it is the cure for a lost block. So a block that both disks fail to read, though neither counts as failing, can still be lost to its snapshots.
- *A write whose bytes are lost already worked,* as imports use it. A resync [made zeros of it](bugs/1460-a-resync-made-zeros-of-a-lost-block.md). The trial had proposed a discard at a second address as the flag.
  The record won all the same, as `status` and `lost-blocks` then show what a snapshot lacks.
- *Nothing settles a snapshot.* The NBD gateway settles each shard before its first read.

## What other systems got wrong

| failure | test in `tests/snapshots` |
|---|---|
| Holes go missing after a truncation and a regrowth; a resize breaks a snapshot | `a_snapshot_keeps_its_size_its_blocks_and_its_holes_…` |
| A snapshot races with writes; volumes are only loosely aligned | `snapshots_of_two_volumes_under_writes_…` |
| Deleting needs space | `a_full_disk_refuses_…`, `a_deletion_that_can_free_nothing_…` |
| Snapshots are not rebuilt, or not checked | `a_snapshot_outlasts_every_disk_…`, `the_scrub_mends_a_kept_block_…` |
| Collection frees what another needs | `no_order_of_deletions_…` |
| A deletion stalls unseen | `an_interrupted_deletion_shows_what_is_left_…` |
| A hidden chain grows | `snapshots_that_come_and_go_…` |
| Half a snapshot is taken for whole | `a_snapshot_whose_command_was_killed_…` |

## Tried against it

An independent test put four servers under three NBD writers, a quarter of whose writes were zeros. Meanwhile snapshots were taken, exported, read over NBD and deleted in random order, the volume shrank and grew, and some commands were killed.
Each snapshot had to hold a prefix of each writer's writes, from between its command's start and end, and never to change. Each writer also read the live volume back.

| faults, one after another | writes | snapshots | read in full |
|---|---|---|---|
| kills, freezes, all at once, full disks | 8,858 | 22 | 125 |
| kills, stops, emptied directories, drains | 55,454 | 85 | 318 |
| old directories, coordinators, freezes, all at once, full disks | 68,706 | 149 | 457 |
| 72 freezes | 66,445 | 94 | 307 |
| 3,720 blocks rotting on one server, kills, freezes | 23,292 | 47 | 143 |
| with two tiers, compression and encryption: kills, emptied directories, drains, full disks | 15,459 | 36 | 117 |
| on a later build: kills, all at once, old directories, coordinators, freezes, rot, a full disk | 14,506 | 34 | 94 |

No snapshot and no read of the volume was wrong, and each run ended with a clean `audit`. An export whose snapshot was deleted meanwhile failed, and said so.
One more run ended early, as a server vanished about when it was frozen. Neither its log nor the kernel's has a word on it, and its exit status was not kept. The third and fourth rows tried for that again, in vain.

- 0.5.0's tools cannot delete a volume that has snapshots, but they cannot read the refusal either, and blame the coordinators. No refusal that they know would be true, so the documentation says it.
- The simulator's check that a write is applied once had been loosened to once in each volume, for every run. It is as it was again wherever no snapshot can be taken.

## What can follow

A block's changes since a snapshot are its versions above the cut, so an increment needs only a listing that shows discards, and the cuts. A rollback writes those blocks forward. A [thin clone](thin-clones.md) reads its unwritten blocks as a snapshot's reader does.
