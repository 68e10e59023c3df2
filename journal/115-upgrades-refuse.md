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

## What it costs

One rotten block on one disk of 0.2.0 now needs `recover`, where it used to be repaired. A disk that is replaced before the comparison ends makes all of
its partners' old blocks need it, and so does a server that stays away for `remirror_after` beside a third. `declare-lost` alone no longer ends the wait of reads.
Nothing changes once the comparison has ended.

## What is left

- **A write that only one disk of 0.2.0 ever had** is copied on its CRC. If that disk lost it, and the slot's last page has the same CRC, the wrong page is served, as 0.2.0 served it.
  `nor_is_one_copied_that_the_mirror_never_had` is expected to fail.
- **A store still drops a last commit in two cases**, both found by reading: one of 317d1f6 whose blocks have wrong bytes, and one of 0.2.0 whose head is gone. If it was
  acknowledged, and the partner's disk is also lost or set back, older blocks are served. Neither can be refused. 317d1f6 has several commits in flight, so a plain kill can leave the first,
  and a power cut in the conversion leaves the second.

Stopping the old release with `SIGTERM` while it is healthy avoids the first, and leaves every last commit on two disks.
