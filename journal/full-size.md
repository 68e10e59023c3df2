# A server at full size

A server is one thread, and its partners suspect it after 750 ms of silence. At 192 GB it has 23 million slots of RAM and
200 million stored blocks, so any step that touches all of them is an outage. Tests have 64 slots, and cannot see that.
The current figures and their commands are in [the manual](../docs/background.md#one-server-at-full-size).

## Finding the pauses

Filling 48 GiB would need 100 GiB of disk. But an unwritten block is cached like any other, so the `full_size` example
reads a thin volume, and keeps an empty query going to the server. One run each on a busy 32-core Xeon (load 30 to 45), of
commit 8087622 and of the sweep:

| longest pause, ms | scans | sweep |
|---|--:|--:|
| idle | 2.5 | 2.5 |
| four nodes leave, with 700,000 grants | 32 | 5.3 |
| another, empty volume is deleted | 41 | 4.1 |
| the server is deposed from 8 shards | 716 | 7.2 |

At four times the size, the last would have outlasted the lease.

## Giving up many copies at once

| option | verdict |
|---|---|
| Scan at once | The left column. |
| Remove while listing for a hand-over (commit cd11142) | No long pause there, but a deposed primary cannot take its time. And the shard loses its hits for the whole listing, which is 18 s at 192 GB. |
| A list of slots for each shard | On paper only. It costs 8 bytes a slot and more cache misses on each hit, and removing 3 million slots still takes the time. |
| The term in each slot | On paper only. A slot is exactly 32 bytes. |
| **A cutoff token** | Every copy already has a token, and a server's tokens rise. So one token for a shard, or for a node, voids all its copies so far, at no cost in memory. |

A look-up skips void copies, and a sweep frees at most 2,048 slots a tick. One type, `Sweep`, serves both RAM and the grants.

Copies of a volume that is deleted, over its limit or without a victim cache need no cutoff. They are still right, and writes still
remove them. So all three became one case, a volume over its quota, and the same sweep takes them out.

A hand-over used to empty RAM before it yielded. It need not: the lease hides RAM, and the step-down voids it. If the
hand-over is called off, the copies are still good.

The simulator's RAM would be swept in one tick, which would test nothing. So its seeds sweep one slot a tick. With the void check
taken out of `Ram::find`, seed 696 then fails with a stale copy. With it, 20,000 pass.

## The flash cache's list

It was one hash table, which at 200 million entries would rehash for seconds, and every change to any volume scanned it. It
is now a B-tree, and a deleted volume leaves in one turn of the clock, 256 blocks at a time. That turn would have buried the discards
that wait at the clock's head for a full disk, so they have a stack of their own. None of this was timed at full size.

## Start-up

Replaying 200 million blocks took 60 s on one thread, and 38 s with a thread for each shard, in two runs side by side on a quiet
machine. The guess had been a gain of four times. On a machine with a load of 90 there was none at all. The one thread that follows
the chain of pages also decodes them, and that was most of its profile.

So it now hands batches of groups to several decoders. Leaves come in chunks of 3.5 MiB, since the heap grew by `mprotect`, which interrupted every
core, and the slots in use are read straight from the leaves. With 60 million blocks on 8 cores, opening went from 7.5 to 4.6 s, and the process from
16.1 to 15.6 bytes a block, one run each. What is left of that thread's time is mostly waking the threads that read ahead, once for each page.

RAM is cleared by a thread for each 4 GiB. A start with 48 GiB went from 18 s to 12 s on the busy machine, one run each.

## Bookkeeping

RAM's tables take 72 bytes a slot, which is 0.88%, and with the grants the process measures 1.02% (1.07% at 2 GiB). The store's index adds
1.8%. For 2% in all it would have to fit 9 bytes a block, and it has a slot (4), a checksum (4) and a version (6). Nothing cheap gets
there: dropping the policy's whole history saves 0.3%. It takes moving checksums and versions to the disk, and then a write,
a resync and a reclaim would each read it.

Packing cannot get there either. After a year of scattered overwrites a block needs 32 bits of checksum, 28 of slot and 33 of version, which is 11.6 bytes.
Differences within a stripe would take a freshly loaded block to about 7, and flatter the benchmark, but one overwrite in a stripe undoes that. With only the
checksums on the disk it is 2.0%, for a second read with each block. Neither was built.

## What still scans

- An exclusive attachment looks through all grants of each shard. Going by the first table, that is about 30 ms at 192 GB.
- A hand-over lists 32,768 slots a tick for each shard. Its pauses were not timed with a full RAM.
- The flash cache's clock is one ring buffer, and is copied when it doubles.

## With a real index and 256 shards

Discards no longer cost what blocks do, so the old way to a large index had stopped measuring one. `Store::fill_with_holes` now writes a real journal for blocks that are holes in a sparse file (587ec8cb).

| found with 20 million blocks, on busy cores | before | after 53232023 |
|---|--:|--:|
| Chunks of 16,384 leaves, and a replay thread for each shard: bytes a block | 35.8 | 23.4 |
| Opening, with chunks of 1,024 and eight threads | 6.9 s | 5.1 s |

Those two changes were timed together, once. The same commit clears RAM with a thread for each GiB, and has an audit compare equal pages without a table, several shards at once. Neither was timed alone.

The one run at full size reached its time limit before the restarts. Its worst figures are a start, at about 47 s, and a pause of 25 ms while RAM fills, whose cause is not known.
A start's profile is flat: placing stripes in the index leads, with under a fifth.
