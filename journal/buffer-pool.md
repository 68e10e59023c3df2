# The buffer pool: hits without a lock

## The problem

Most of a database's page accesses are hits, so a hit should cost under 100 ns on every thread at
once. It must also check the shard's lease, and a recall must be able to hide a frame at once, even
one that is pinned.

## Finding and pinning a frame

`cargo run --release -p onecopy-pool --example hits` times the pool against a hash table of counted
pages behind reader-writer locks. Figures are ns a hit on each thread, the median of three runs, on
a 32-core Xeon virtual machine that was also compiling (load 6 to 11), so they are noisy. They leave
out reading the clock, and the locked tables check no lease.

| blocks read | threads | one lock | 128 locks | no lock, counted pins | no lock, claims (chosen) |
|--:|--:|--:|--:|--:|--:|
| 65,536 | 1 | 55 | 56 | 36 | 37 |
| 65,536 | 8 | 1,486 | 196 | 119 | 40 |
| 1 | 1 | 30 | 29 | 22 | 20 |
| 1 | 2 | 314 | 365 | 188 | 20 |
| 1 | 8 | 1,298 | 1,385 | 905 | 20 |

The third design is the parent of the commit "Pin hot frames without writing to them".

The pool has one writer, the node machine, so its index is a plain chained table that readers walk
without a lock. Headers are never unmapped, so a reader that races with a change lands on a valid
header, checks its label after pinning, and at worst misses. The miss goes to the machine, which
looks again.

**The wrong guess** was that removing the lock would be enough. One compare-and-swap pinned the
frame and counted the hit, which looked minimal. But it is a write to a shared line, and every index
lookup starts at the same root block: eight threads on one block got a fifth of one thread's
throughput, all together.

Hazard pointers avoid that write, but then every eviction must scan every thread's pointers. So the
pool uses both. A frame counts its pins until its 8-bit hit counts are saturated, when a hit has
nothing left to record. From then a reader writes only a claim in its own cache line. Removing such
a frame scans the claims and turns them into counted pins; a frame with fewer than 255 hits, which
is what eviction usually meets, needs no scan. With the scan switched off, two tests in
`crates/pool/tests/races.rs` fail with "a pinned page changed".

Through `Volume::read`, with the clock and the node's counter, a hit takes 73 to 95 ns on one thread
and 81 to 115 ns on each of eight (the client's `waits` example, three runs, load 50 to 75). In a
profile, reading the clock is 29% of that.

## A pin is on the bytes, not on the frame

A classic pool cannot evict a pinned frame. Here that would let one slow reader hold up another
node's write, and let a caller who pins everything deadlock its own next miss. So pages are immutable
and counted, and a frame is just one holder. The cost is that memory follows the caller: pinned pages
that lost their frame are extra to the cache's size.

## What to evict

Exact LRU would need a lock on every hit. The pool began with CLOCK, kept as a list because recalls free
frames anywhere, with at most 128 second chances for one eviction so that it never stalls the I/O.

This is the share of accesses
that missed, with the cache at 2.56% / 12.8% of the blocks:

| trace | FIFO | exact LRU | the pool |
|---|---|---|---|
| OLTP (Megiddo and Modha) | 50.8 / 34.2 | 46.9 / 31.4 | 46.6 / 31.2 |
| P6 (Hsu, Smith and Young) | 75.5 / 40.4 | 75.5 / 37.9 | 75.7 / 36.6 |
| orm-busy (headissue GmbH) | 19.7 / 11.9 | 18.7 / 10.7 | 18.8 / 10.8 |

CLOCK gives up nothing that matters against LRU. It has since
gained a queue for probation: see [the replacement policy](replacement-policy.md).

## Naming an engine's grants

A grant was a 35-bit serial above a 28-bit index, so that `holds` finds its entry without a lock. The serial wrapped in 19 hours at
500,000 grants a second, and a hot block always got the same index back.

| option | against |
|---|---|
| Only as many index bits as the capacity needs | 51 days with 64 GB of buffers |
| A 64-bit serial, skipping those whose entry is taken | the first fill leaves one long run to skip, under the lock |
| **Spare entries, used in turn** | 6% more entries |

With one spare for 16 frames, an entry rests for that many grants, so the serial need only count rounds. That gives 2⁵⁸ grants at any capacity.
