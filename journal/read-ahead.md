# Reading ahead

## The problem

A quarter of Larkspur's misses waited for flash, and three in ten of those continued a scan. Reading a cold volume a block at a
time cost a round trip and a disk read for each: 110 to 150 µs, against 3 µs from a file that the host had cached beneath us.

All figures are from a busy Zen 5, on 12 cores beside builds that held the load average between 40 and 700. Most are single runs.
Counts are steady; times are not.

## Where a fetched block waits

| option | against |
|---|---|
| As a frame of the pool, with a mark for its first hit | every hit pays for the mark; the first use looks like a second to the policy; a scan's blocks push frames out |
| As a loan | it answers only callers who asked before it was sent, and a read ahead has none |
| **Under a grant, in a small buffer beside the pool** | its read takes the lane's lock, about a microsecond |

So a hit is untouched, and the detector sees the read of a fetched block as the miss that it would have been. The server's policy
hears of it only when it is used. The server's staged blocks wait in the same kind of buffer, and give way to any grant or population,
so no other rule had to learn of them.

Neither buffer has a timer. With one, a slow reader's blocks would expire just before their use, and an idle cluster would not be at rest.

## The window

The detector keeps the lengths of the last 64 runs that ended. Counting survivors as runs go on was dropped on paper: sixteen
interleaved runs all see that none has gone further, and never start. Reading as far as three in four runs went wasted 20% on lengths
spread from 1 to 20. Seven in eight is under 15%. The reader's pace bounds the window too, with each step counted as 500 µs at most, or a reader
who waits for flash would look slow and stay so.

## Fetching against staging

`larkspur`, 4 nodes and 6 servers, flash at 250 µs, 150,000 accesses a second, one seed. Waits are µs for 1,000 accesses.

| | waited | misses that wait for flash | flash reads for 1,000 accesses |
|---|--:|--:|--:|
| before (c1c0d2c) | 60,241 | 26.7% | 150.6 |
| fetch | 52,069 | 19.2% | 150.5 |
| stage | 51,009 | 19.2% | 150.8 |

With 3 nodes at 500,000 a second, each node's core is full. Two runs each: before 151,000 and 216,000, stage 189,000 and 142,000,
**fetch 526,000 and 767,000**. I had expected fetching to win there, as a stripe's requests share a packet. But a full node batches anyway,
and a fetch adds a grant, a second pass through the lane and two notices: 10.7 µs of work a read against 10.5, which tips a full core over.
Twelve nodes on 36 servers batch less, and were not timed.

The first 300,000 accesses of each trace, at depth 4. Time waited, and flash reads, against before:

| | fetch | stage |
|---|---|---|
| arc-oltp | -70%, +0% | -67%, +0% |
| arc-p6 | -14%, +10% | -10%, +10% |
| orm-busy | -40%, +5% | -45%, +8% |

A cold volume in order, on two servers of two lanes and a shared virtual disk:

| | fetch | stage | off | a cold file |
|---|--:|--:|--:|--:|
| `read`, µs a block | 10.4 | 23 to 71 | 114 | 3 cached by the host, 8 to 19 if not |
| `scan` | 12.8 | 23.3 | 108 | |
| `scan`, on tmpfs | 2.8 | 22.0 | 26.0 | |
| SQLite, seconds for 130 MiB | 0.42 to 0.49 | 0.68 | 1.29 | 0.09 to 0.12 |
| NBD at 8 KiB, µs a block | 36 | 72 | 170 | 181 through qemu-nbd |
| NBD at 1 MiB, seconds for 256 MiB, depth 1 and 8 | 0.37, 0.29 | 0.75, 0.49 | 0.50, 0.27 | 0.31, 0.16 through qemu-nbd |

Each wins somewhere, so the default stages the runs of a thread whose misses are mostly random, and fetches otherwise. That mix
was not timed again. Fetching always is `read_ahead = "fetch"`, and was first built in 4a85ddb.

The gap between tmpfs and the disk suggests what is left: the store reads each 8 KiB by itself, where a file is read in large pieces.

## What the tests found

- The simulator, at seed 1000000008: a node whose attachment had not started had a block staged that its predecessor still trusted.
- `read_many(0..130)` read on past 130, and took blocks out of storage RAM for nothing. Batches no longer feed the detector.

## Fine points

A node follows 32 runs for each thread, over gaps of three blocks, and reads only as far as seven in eight of that thread's runs went. A batch and a `prefetch` start no run.
Blocks that other nodes hold are left alone, and so are those in storage RAM if the run is a scan. `cached` does not see a fetched block. Without the victim cache nothing is staged, and `Auto` fetches.

- A block read ahead is the one cached copy, and is in the directory. It waits outside the replacement policies, in a bounded buffer where it displaces only the oldest of its kind, and none that is under 50 ms old.
- Rule 76: A hint frees no grant and recalls nothing. It is skipped if a node holds, reads or writes the block, if the block is shared in RAM, or if it is in RAM and the run is a scan. It is dropped if three quarters of the link's window are in use, if 256 loads are under way, or if the disk lags by 100 ms.
- Rule 77: A fetch is answered with a grant or without the bytes, and yields the grant to any reader who wants it. The fetched block is read only under its session's lease. It goes with that session, on any recall, and before its node's next request for the block. One that came from RAM returns there unless a reader keeps it.
- Rule 78: A block is staged under rules 2 and 12, and serves one read. It ends at a commit, with its term, and before any other copy is made, also while it is being loaded. A node has none staged that it holds, even in a hidden frame or, if attached, without a grant. Until its attachment starts it has none staged at all.
