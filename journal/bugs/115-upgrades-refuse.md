# An upgrade refuses what it cannot vouch for

[112](112-one-disk-spoils-an-unacknowledged-write.md) and [115](115-wrong-page-of-format-1.md) each ended in two histories that leave the same disks.
The code picked the likelier one, and was silently wrong in the other. Commit 2cc48fa8 leaves the choice to the operator.

| the disks show | before | now |
|---|---|---|
| The last commit of format 1 does not read back | It was dropped, as torn. | The store is refused, and neither tier changes. |
| An earlier release's unsealed write cannot be read | A pair undid it. | The block is lost, until `recover` or `restore`. |
| One copy passes its old CRC, and the other is rotten or replaced | It was served, copied and confirmed. | It is barred as disputed, until `recover` releases it. |

A kill does not tear a commit of 0.2.0, which submits its head last. A power cut can. The way on is to run 0.2.0's server for a moment, which drops the
commit before it asks for the map. That was run on both servers of the killed archive, with their blocks spoiled. A flag of our own would do the same, and be code only for 0.2.0.

## Who bars a lone copy

Its holder cannot: a partner that says "nothing" may have had one failed read, and a dispute is for good. So the holder only waits. The server that lacks
the block decides, since it knows whether its disk reads anything, and only once nobody else can answer.

## What failed

**Barring every lone copy** cannot be done. A kill leaves the last writes on one disk, and a resync thousands, and such clusters must open whole.
So a partner now says when a write never reached it. Telling that from a replaced disk took three tries, on a 0.2.0 cluster of 8,192 blocks that was killed
while degraded or in a resync, and whose conversion lost its power six times:

| the disk is the original if | result |
|---|---|
| it has unconfirmed blocks | Both runs barred blocks, one of them 2. By the code, a resync can replace the last unconfirmed block before it ends. |
| it has had any since it started, or has an older version of this block | 1 of 4 runs barred 2. One failed read or late answer makes the resync send the block as missing, and the mirror then took itself for a replacement. The simulator confirms that path. |
| as that, and such a disk takes the one copy of a block that it has as missing | 8 of 8 held, 6 of them degraded or in a resync. |

A stored mark of the conversion would be surer, but 0.3.0 has converted stores without one. A mirror that has no block of the shard at all still looks replaced, which costs a `recover`.

The simulator's checker took one good copy for a readable block, and 8 of 9,000 seeds failed on that. It now counts a block of format 1 as lost unless two
copies agree or one is confirmed, and those 9,000 pass.

**That checker was too loose.** It excused damage to every converted block for good. With the excuse kept only for a block that a fault has left alone, 6 of 9,000 seeds barred good copies.
Four had a `remirror_after` of 2 s, and in the three that were traced the other holder had been given up. That is a cost in the next section, and is now excused. Two showed a bug:
a move's newcomer cannot ask the server that it replaces, took the primary's copy for the only one, and barred it. A drain of a server that was down barred 94 of 100 blocks that had two good copies.
Since 957426de only a shard's home bars. The tighter checker first let a dispute excuse itself at the next map, which that guard's test showed.

A wider search found five seeds that failed. None gave a wrong page, and each is now a regression test.

| seed | cause | change |
|---|---|---|
| 4406 | The former holder that could second a copy was down, and not given up. Nothing was barred, but the read did not wait. | It waits, as it does for a mirror. |
| 35185, 1000009010 | One disk was replaced, and the other undid a rotten write. The lone copy was the version that it had kept, which the checker did not count as one of format 1. | The checker counts kept versions, as lone copies and as second ones. |
| 32257, 37617 | An older clone took the mirror's place, which the checker did not see as a replaced disk. | It excuses the unconfirmed blocks that an admitted clone lacks. |

The second row showed bug 382. `recover` read the bytes under a missing version, which are the undone write's, and never the version that was kept.
It now asks for the lost version first, and for any bytes if that gives none, so a rotten kept copy hides nothing. Two copies for a server would have changed
`--save`'s names and `--restore-from`. A test of the store shows it; it was not run on real servers.

## What it costs

One rotten block on one disk of 0.2.0 now needs `recover`, where it used to be repaired. A disk that is replaced before the comparison ends makes all of
its partners' old blocks need it, and so does a server that stays away for `remirror_after` beside a third. `declare-lost` alone no longer ends the wait of reads.
Nothing changes once the comparison has ended.

## Two more last commits

A store still dropped a commit of 317d1f6 whose block had rotted, and one of 0.2.0 whose head was gone. Real servers of each release were killed after an acknowledged write, that damage was done, and the partner was set back.
Both times the upgrade served the older block. Since b148c9f1 both stores are refused, and running the old server for a moment is the way on for both.

We had thought that neither could be refused, for two reasons that did not hold.

- **"A kill can tear a commit of 317d1f6."** Its format allows several commits in flight, but its code writes one at a time, with the head last. The format's number in the newest head tells such a store.
  Our own first head now skips a turn of the ring, so that a power cut there does not look like the loss of the next commit's.
- **"A power cut in the conversion leaves one head of 0.2.0."** It does, so the conversion first puts a copy of the newest head in a free slot, and a lone head counts only beside its copy.
  A file as the mark would need space on a full disk, and any fixed slot may hold a block. The search reads the free slots that have space, and only if a head is gone.

It costs a write and a sync in the conversion. A ruined older head, or a power cut in an earlier release's conversion, now needs the old binary too.

## A write that only one disk had

On real servers, a read of such a block gave another block's page. Since 48281aa8 it is barred if its CRC is the constant of pages that end in their own.

| option | verdict |
|---|---|
| Copy them all | By the code, a power cut in 0.2.0 is enough for a wrong page, if a database's pages all have one CRC. |
| Bar them all | No killed or degraded cluster opens whole. |
| Bar those with a constant CRC | Chosen. Such a database needs `recover` for the writes that its mirror had missed, right or wrong. Others lose nothing. |
| Also trust every other CRC beside a rotten or replaced disk | Would spare most users a `recover`, but serve wrong pages with a private seed, which are barred today. |

## What is left

Each is a pair of histories that leave the same bytes, of which one has no fault and must open whole.

- **A write that one disk of 0.2.0 had alone and lost, where the slot's last page has the same CRC for another reason**, such as a private seed. A client that wrote that last page again leaves the same disks,
  and every page ends in its own CRC for some seed. [The old journal shows most such seeds](115-crcs-that-repeat.md).
- **A disk that never wrote the last head of a killed 0.2.0 or 317d1f6, while its partner's is lost or set back.** Its slots keep an older, intact head, as after a kill just before that write.
  Those releases needed no witness to acknowledge, so nothing need show the write. `so_does_a_last_commit_whose_head_the_disk_never_wrote` is expected to fail.

Stopping the old release with `SIGTERM` while it is healthy avoids the first, and leaves every last commit on two disks.

## A released holder

Seed 3000006541 failed at 53013cbb with "gave up the last good copy". A former holder was released while both holders had good copies, but was cut off and did not hear of it.
Then the stores were converted, and one holder's disk rotted wholly. The other's copy was barred as a lone one, and the former holder returned and freed its own.

The barred bytes are intact and nothing wrong was served, so this is the cost above: the block needs `recover`. The freed copy could have spared that, but nobody asks a
server that has been released. The checker already excused such a server when a fault took the holders' last good copy. It now does so too when a fault leaves
their copy alone, but only for a server that the map had released by then. Keeping the copy would help nobody, as `recover` does not ask that server either.

## A second look at what is left

These were weighed on paper, and neither proof gave way.

| bug | option | result |
|---|---|---|
| 112 | Roll the headless commit forward, which is right in both histories | A head holds its commit's last entries, so the blocks that are left have no address or version. |
| 112 | Refuse a store that has such unnamed blocks | A freed slot looks the same, and a disk that drops the whole commit leaves none. |
| 112 | Refuse a killed store until its partner agrees with it | A partner that was set back agrees. |
| 115 | Compare a lone page with the other disk's blocks, to find the slot's last owner | That owner has been overwritten on both, or its slot would not have been free. |
| both | Refuse every store that was killed or degraded | This closes them. But such clusters must open whole, and 0.2.0 would itself serve the same wrong page in the restart that is asked for. |
