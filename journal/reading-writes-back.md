# Reading writes back

## The problem

A disk can spoil a block as it writes it. With no mirror, that write was acknowledged and then unreadable ([1029](bugs/1029-a-restart-clears-a-disk-that-spoils-writes.md)).
Under a lasting fault, 0.5.0 acknowledged 32 writes and lost 23. Three rounds of trials had each guessed better which disk to distrust, and none could know of a disk's first fault.

## Options

| option | result |
|---|---|
| Try a suspect disk with specimens, and turn its lone writes away until a spare place has come back | What 0.5.0 did. It trusts a disk that is not yet suspect, and the writes under way. |
| Turn every lone write away like that | Built, and undone: 512 queued writes of one block fell from 11,647 to 87 a second, with syncs of 30 ms. |
| Read back inside the commit, one block at a time, and fail the commit after 8 rewrites | A trial. It lost nothing. One at a time fell from 667, 672 and 848 writes a second to 519, 599 and 473; 64 scattered from 13,201, 9,423 and 15,926 to 4,163, 6,627 and 7,465; 512 of one block from 17,875, 13,002 and 23,100 to 5,947, 8,669 and 7,786. A lasting fault ended the server, and its reads. |
| Put the commit back, as when it finds no space | On paper. Reads go on, but the shards that have a mirror stop too, and no term could begin. |
| Read from the lane, beside the seal | On paper. It hides the read's time, but waits in the callers' queue, and a repair then needs a new slot and a second record, which a later write of the block forbids. |
| **Read back inside the commit, in one batch, and only report what stays spoiled** | Chosen. |

## Why it works

The commit writes a spoiled block again to its own slot, which needs no entry and so no new format. It counts as flushed only afterwards, so a note that leaves at the flush will still cover no spoiled block.

What stays spoiled is sealed like any other block, and the primary does not count that write as stored. So no floor covers it, the version before it is kept, and rule 45 undoes it after a restart.
A newcomer is sent each block's last pending write from memory. Once commits wait for it, it counts as the good copy, or its resync could never end.

A primary that drops its mirror asks the next commit to read the pending writes. A mirror that takes over alone does the same, and undoes what stays spoiled.
That replaced its store of inherited bytes, which served reads from memory but let the term commit a write that no disk had.

Gone with it are the kept spare places, the specimens of callers' writes, the doubt of new blocks and the trials of damaged blocks. Trials remain only to end a disk's failing, and to prove a suspect one.

## Cost

One lone server on the shared disk, dev builds in turn, writes a second before -> after. The host's load average was over 200 and rising, so only large changes would show.

| | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| one at a time | 343 -> 326 | 209 -> 145 | 94 -> 62 |
| 64 scattered | 4,425 -> 4,466 | 2,634 -> 2,332 | 1,229 -> 1,966 |
| 512 of one block | 5,003 -> 3,269 | 2,727 -> 3,285 | 1,908 -> 2,249 |

Later, at a load average of about 100, and with other changes in the second build:

| | run 4 | run 5 | run 6 |
|---|--:|--:|--:|
| one at a time | 120 -> 107 | 89 -> 386 | 386 -> 156 |
| 64 scattered | 6,301 -> 3,544 | 3,531 -> 8,110 | 6,675 -> 7,936 |
| 512 of one block | 5,707 -> 5,846 | 5,644 -> 6,239 | 5,527 -> 4,479 |

The same build varies fourfold, so the cost is still to be measured on a quiet host.

A sound pair makes no read more. A failover with writes under way takes one more commit and its seal.

## Wrong guesses

- **A rewritten block first counted against the disk like a spoiled one.** A disk that lost half of its writes then passed for failing by chance, and never got down to the quarter that ends that. Now it only makes the disk suspect.
- **Rule 45 was thought to undo any such write.** It did not if the write lay over an undone one, since the store listed several versions as the one before. The simulator showed it with two writes of one block, a takeover and a power cut. A missing version now stands for all that is kept under it.
- **The simulator's made-up bytes could not be lost,** as they equalled the page that a lost write leaves.
- A mirror that took over first read back writes below the floor too. Those are on both disks, and writing one again risks a good copy. It [does so again](the-seal-beside-the-witness.md), now that the other may not have sealed them.
- The script's fault spoils one block of each call, and neighbours share a call. So a lasting fault lets some writes through, and they read right.

## Left

- A sector that never takes a write holds its shard's writes until a mirror returns or the server restarts, since the block is not moved. Drives remap a sector when it is written.
- A device may answer from its cache, or spoil the block later. Only a second copy helps then.
- Both disks of a sound pair may spoil the same write. That is assumed not to happen.

## A disk's state

The dozen predicates over a disk's evidence then became one enum and one table, which docs/health.md shows. Five ordered states were the first guess. But giving up the lead and refusing to go on alone rest on different evidence, so keeping both takes six.
Two corners moved. A disk that an operator clears while it is recovering stays doubtful until its reread ends. And one that is both recovering and faltering now counts as failing when its lost blocks are counted.
