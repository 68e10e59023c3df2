# The peak on one machine, and its limits

**Problem.** The main job is a read's wait at Larkspur's peak: 12 nodes and 36 servers at 500,000 reads a second. We wanted its distance from the limit, where that time goes, and what gives way first under more.
**On one machine a read waits 3.0 to 3.5 times the limit, and the aim of twice is missed.** A quiet host meets it at half the rate. [Separate machines](where-the-time-goes.md) have a table of their own.

## Method

Guided release builds ran on 32 virtual cores of a Zen 3 with Linux 6.18. The data was on tmpfs, with `--ram 26MiB`, flash held to 250 µs, and no encryption. Each run had a new cluster and seed, and measured for 2 s.
No run had a wrong answer, a failed call or a failover. The script is in commit af475e39. Times are µs unless marked.

**The limit** is the bare messages, run just afterwards: the same bytes between as many processes, over TCP, with no protocol. A hit needs one bare round trip, a read of flash 250 µs more, and a read from another node two round trips.
A write needs three, to the primary, the mirror and a coordinator, as a flush of tmpfs is free. No read need wait behind a write.

## The wait

One run while the host took no CPU, and the range of three in which it took 0.5 to 1.5%.

| | of the reads | of their wait | typical (p50) | limit | slowest 1% (p99) | limit | disturbed: p50 | p99, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| storage RAM | 67.0% | 49% | 199 | 57 | 1,325 | 283 | 360 to 453 | 6 to 19 |
| read ahead | 7.1% | 5% | 207 | 57 | 1,212 | 283 | 373 to 464 | 3 to 13 |
| flash | 19.9% | 31% | 531 | 307 | 2,167 | 533 | 742 to 877 | 8 to 19 |
| another node | 4.5% | 6% | 378 | 114 | 3,291 | over 283 | 634 to 776 | 9 to 21 |
| behind its node's write | 1.5% | 9% | 1,517 | 0 | 10,699 | 0 | 1,967 to 2,257 | 23 to 33 |
| all reads | | | 275 | | 2,929 | | 459 to 566 | 8 to 20 |
| writes | | | 5,186 | 171 | 11,166 | over 283 | 6,214 to 6,697 | 16 to 25 |
| the bare messages | | | 57 | | 283 | | 83 to 102 | 0.8 to 13 |

The mean of all reads was **411, against a limit of 137.** Three runs of `goal peak` gave 546 (387 to 604) against 157.

Each wait counts from when the call was due. A node made it 71 µs late in the mean, which is a sixth of the wait, and 377 late at p99. Flash itself is an eighth of the wait.

A write's mean is 1,335 until both disks have it, 3,198 more for the witness, and 786 in transit. Most of that is chosen: on a crowded core a write's steps and notes [wait for company](reads-first.md), so that reads go first.
Each shorter hold [took 6 to 16% off a write, and added up to 20% to a hit](the-whole-machine-at-the-peak.md#what-was-tried).

## What the processes do meanwhile

The first three rows are from `/proc/PID/schedstat`, and the rest from `perf record -a`, over 3 s of separate runs. The host took about 2% of the CPU in those of onecopy. No core was ever idle.

| | 12 nodes | 36 lanes | 3 coordinators' notes | bare nodes | bare servers |
|---|--:|--:|--:|--:|--:|
| cores | 11.4 | 18.2 | 0.8 | 11.8 | 19.7 |
| of a thread's time: on a core | 95% | 51% | 26% | 98% | 55% |
| **ready, and waiting for a core** | 2% | **47%** | 18% | 0% | 44% |
| of the time on a core: our code, with copies and checks | 38% | 34% | 28% | 19% | 14% |
| **sending,** with the receiver's half of TCP | **41%** | **38%** | 46% | 49% | 37% |
| receiving | 15% | 10% | 11% | 13% | 8% |
| tmpfs | | 7% | 5% | | |
| epoll and yields | 4% | 9% | 6% | 11% | 34% |
| the rest of the kernel | 3% | 3% | 4% | 9% | 7% |

All other threads took half a core together. By the processes' own count in the quiet run, **idle polling is 8% of a node's time and about 12% of a lane's,** where the bare ones have 33 and 54%.

So the kernel's network has half of the machine, and our code a third. Ours is flat. In a lane, copies have 4.6%, the loop with all that is inlined there 4.3%, and admitting a request 2.7%. Nothing else has 1.5%.
In a node, the load generator's loop has 8.0%, copies 6.2%, taking answers in 4.5%, and checking them 3.1%.

## Why the slowest were slowest

**On a quiet host, their lane was waiting for a core.** Most cores have two lanes. This is a trace of every switch for 1.25 s, as the share of its time that a thread was ready and off its core:

| in gaps of over | 0 | 100 µs | 300 µs | 1 ms | 3 ms |
|---|--:|--:|--:|--:|--:|
| a lane | 46.8% | 24.3% | 7.2% | 0.9% | 0.5% |
| a bare server | 48.8% | 2.4% | 1.8% | 1.8% | 1.6% |
| a node | 0.3% | 0.1% | 0 | 0 | 0 |

A bare server is away as much as a lane, but its neighbour soon runs out of work and hands the core back. A lane's neighbour does not. The last column is probably `perf` itself: the bare run has more of it, and both runs had a p99 of 15 ms or more.
A hit's p99 of 1.3 ms fits those gaps, and its node's lateness is under a third of it. Among all reads, the tail also has those behind a write, whose median is 1.5 ms. We did not follow single reads.

**On any other host, it was the host.** With a tenth of the CPU to spare, a short stall leaves a long queue. These are all eight runs that kept their classes, of this build and the one before:

| the host took | 0 | 0 | 0.5% | 1.3% | 1.4% | 1.5% | 3.0% | 3.2% |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| a hit's p99, ms | 1.1 | 1.3 | 8.7 | 6.3 | 30 | 19 | 16 | 43 |

The longest reads of the two quiet runs took 26 and 30 ms, and in one a node was 19 ms late. **We did not find why.**

## Past the peak

Each cell has three runs, in their order, and the peak's has the median and range. The host took 6 to 7% in the first run of the first two rows, and 1.6% at most in the others.

| offered | thousands of reads a second | bare | a hit's p50 | bare | its p99, ms | mean of all reads |
|---|---|---|---|---|---|---|
| 250,000 | 245, 248, 249 | all | 103, 71, 73 | 44, 37, 37 | 24, 0.5, 0.7 | 1,478, 174, 188 |
| 375,000 | 364, 371, 371 | all | 200, 122, 124 | 54, 51, 47 | 19, 0.9, 0.7 | 1,603, 272, 263 |
| **500,000** | 488 (486 to 490) | all | 244 (186 to 275) | 69 (56 to 71) | 2.1 (1.4 to 2.7) | 546 (387 to 604) |
| 625,000 | 585, 589, 596 | all | 1,076, 976, 702 | 179, 202, 104 | 18, 6.4, 4.5 | 2,287, 1,659, 1,168 |
| 750,000 | 593, 611, 681 | all | 70, 32, 1.5 ms | 564, 589, 296 | 330, 238, 196 | 95, 54, 15 ms |
| 1,500,000 | 606, 580, 648 | 815, 807, 907 | 510, 547, 500 ms | 436, 454, 374 ms | 1,100 | 514, 546, 499 ms |
| flat out, 128 in flight at each node | 585, 579, 659 | 826, 858, 904 | 730, 756, 659 | 597, 644, 592 | 5.8, 6.6, 5.2 | 1,538, 1,542, 1,364 |
| with 2,048, in one run | 577 | | 7,037 | | 24 | 9,233 |

**It levels off at about 600,000, or 0.7 of the bare messages, and does not collapse.** At three times the peak the rate holds, storage RAM still answers 69% of the misses, and the wait is the nodes' lateness, which grows for as long as the run lasts.
In the quiet runs the mean is 1.8 times its limit at 250,000, and 2.1 times at 375,000, if the classes have the peak's shares.

| other traffic, at `--rate 500k` | thousands of reads a second | of writes | a hit's p50 | mean of all reads | flat out: thousands of reads |
|---|---|--:|---|---|---|
| `shared-index` | 499, 499, 500 | 0 | 104, 114, 78 | 196, 201, 157 | 1,156, 1,178, 1,119 |
| `hot-block` | 465, 442, 495 | 36 | 120, 143, 113 | 265, 306, 234 | 653, 614, 685 |
| `write-heavy` | **372, 377, 412** | 197 to 217 | 6,463, 3,529, 1,464 | **47, 34, 9 ms** | 300, 298, 329 |

Sharing is no hard case. With no writes, twice as many reads fit. `hot-block` made the same 770,000 accesses a second in each run, and its one block took 442, 693 and 149 at the median.

**Writes are the hard case.** Flat out, the lanes work 35 µs for a read at a tenth of a write, and 68 at half a write. So a write costs them about 80 µs, and a read with its evictions 27.
The machine is full at about 200,000 writes a second, and 15 to 19% of the reads then wait behind one. [A lane's profile](a-lanes-cpu.md#the-peak) has no large part in a write.

## Three small changes, and new counts

| change | why |
|---|---|
| bf4c68aa zeroes only the room that a connection's bytes can fill | Each note, and each answer to one, took and zeroed 16 KiB |
| c0fe993f samples a block's bytes only if its volume is compressed | That was 2% of a lane's instructions for a hit. `bench` compresses its volume, so these runs cannot show it |
| 9fa34250 [copies in pieces](copies-and-the-cipher.md) only if the target is under 64 bytes further into its page | Pieces are slower for cold bytes. On a Zen 3 we tried all 4,096 distances from six offsets: 1 to 31 were slow from each, and no other distance twice |
| 211a2bb1 records the counts for the guided build again | They were stale |

They ran together, in turn with the build before them, and not apart. Cells are the median and range of three runs.

| | before | after | beside them |
|---|--:|--:|--:|
| `peak`: thousands of reads a second | 488 (486 to 488) | 488 (486 to 490) | bare: 500 |
| a hit's p50 | 279 (259 to 299) | 244 (186 to 275) | 69 (56 to 71) |
| its p99 | 1,971 (1,857 to 2,918) | 2,101 (1,375 to 2,693) | 431 (371 to 607) |
| mean of all reads | 533 (496 to 583) | 546 (387 to 604) | |
| a write's p50 | 5,775 (5,407 to 5,997) | 5,767 (5,063 to 5,784) | |
| CPU for a read | 60.7 (60.1 to 61.6) | 60.5 (58.6 to 61.4) | 38.4 (35.3 to 38.6) |
| of which the coordinators and other threads | 2.0 (1.9 to 2.0) | 1.8 (1.8 to 1.9) | |
| `one-server`: thousands of hits a second, 8 lanes | 633 (626 to 663) | 664 (645 to 669) | memcached: 322 (303 to 324) |
| one lane | 130 (98 to 134) | 129 (122 to 133) | 96 (87 to 100) |

**We claim no gain:** every pair of ranges meets. In four more pairs the mean of all reads was 2,007, 3,662, 1,607 and 377 before, and 869, 971, 1,261 and 411 after. But in the first three the host took at least twice as much from the older build.
They stay because each does less work, and nothing got slower.

One lane is back at 0.4.0's rate in both builds, so [the fifth that was lost](a-lanes-cpu.md#the-fifth-that-was-lost) does not show. That was measured with thin LTO, and 0.4.0 did not run beside these.

## The goals for the miss and for the write

These are the latest figures when this was written, each from the entry in its row. Those entries have the roofline, the profile and what was tried.
The release's own are in [the figures of 0.6.0](figures-of-0.6.0.md).

| the miss | goal | latest | | what stands in the way |
|---|--:|--:|---|---|
| `peak`: reads a second at the servers | 495,000 | 488,000 | **missed** | 1.5 to 3% of the reads wait behind their node's write, and reach no server. [Late recall](late-recall.md) left a window of one round trip |
| the mean of all reads, over 0.5.0's | 0.33 | 0.45 of [another host's](yardsticks.md#first-figures) | **missed** | Full cores, as [below](#what-stands-in-the-way) |
| a hit's p50 over bare | 2 | 3.5 | **missed** | The same. [Ten switches](the-whole-machine-at-the-peak.md#what-was-tried) gave trades, or a few percent |
| a read's CPU over bare | 1.35 | 1.58 | **missed** | Flat profiles of [a node](the-nodes-profile-at-the-peak.md) and [a lane](a-lanes-cpu.md#the-peak). The bare messages have no checks, store or witness |
| the full twelfth: a hit's p99 over bare | 1.3 | 1.8, at 1 GiB | **missed** | [The plain path,](a-lanes-pauses.md#what-is-left) whose median is already 1.5 |
| there, `write-heavy` over Larkspur | 1.5 | not timed | | [Below](#two-goals-that-had-no-profile) |
| there, watched over quiet | 1.2 | 0.9 | [met](a-lanes-pauses.md#measured) | |
| `one-server` over memcached: 8 lanes, and one | 2.5, 1.6 | 2.1, 1.3 | **missed** | The kernel, copies and the checksum are [three fifths of a lane](a-lanes-cpu.md#one-lane-flat-out) |
| PostgreSQL: a miss's CPU over a direct read's | 1.5 | 34 µs more | **missed** | [A second process, and 16 KiB through TCP](postgresql-without-full-pages.md#what-is-left-in-a-miss) |
| read-only pgbench over a disk of 250 µs: 1, 8 and 64 clients | 5, 2.5, 1 | 0.8 at 64 | **missed** | The same CPU. From [the system's cache](postgresql-commits-and-misses.md#a-miss), and 1.5 misses a transaction, that host's limits work out at 4.1 and 3.5 for 1 and 8 |
| NBD, reads of 1 MiB over 0.5.0's | 2 | 3.1 | [met](nbd-workers.md) | |
| writes | 2 | 1.1 to 1.4 | **missed** | [Below](#two-goals-that-had-no-profile) |

Flushes take 500 µs unless a row says otherwise, and the floor is a bare write.

| the write | goal | latest | | what stands in the way |
|---|--:|--:|---|---|
| alone, over the floor | 2.4 | about 2.8 | **missed** | [Two flushes are the least](the-seal-beside-the-witness.md#the-least), and take 1,100 µs. [Hops and wake-ups](a-writes-hops.md#the-roofline) take 500 |
| under a twelfth's load | 2.5 | 2.8 to 2.9 | **missed** | [The hops take 600 µs,](a-coordinator-polls.md#the-roofline) and the goal leaves 260 |
| its p99 over its p50 | 2 | 1.5 | [met](commits-in-flight.md#against-the-goals) | |
| with flushes of 20 µs | 5 | 4.4 | [met](a-coordinator-polls.md#options) | |
| on the one shared disk | 4.2 | about 5 | **missed** | Six processes [queue at one device,](a-coordinator-polls.md#the-roofline) twice in a row. The flushes [alone](a-writes-floor.md#the-roofline) take 1,200 µs |
| bytes on disks for a byte | 8 | 7.6 | [met](short-heads.md) | |
| pgbench over local: 1, 8 and 64 clients | 0.45, 0.55, 0.75 | 0.60, 0.55, 0.43 | **missed** at 64 | Commits [wait for each other's rows,](postgresql-commits-and-misses.md#a-commit) through two flushes where the disk has one |
| without full pages | 0.45, 0.65, 0.85 | 0.54, 0.60, 0.44 | **missed** from 8 on | [The same](postgresql-without-full-pages.md#what-it-gains) |
| SQLite's commit, over 0.5.0's | 0.33 | 0.27 | [met](sqlite-commits-in-two-writes.md#what-it-gains) | |
| a RAM hit beside the new commit | no slower | 8 to 13% slower | **missed** | [Flushes that overlap](commits-in-flight.md#the-limit-and-what-a-hit-pays) give a write 350 µs, and cost its ten reads 55 |

### Two goals that had no profile

Both ran on two or three cores of a busy Zen 3, with two servers of one lane and flushes of 500 µs. So their CPU times count, and their waits do not.

**Hits under `write-heavy`.** At 10,000 reads a second, the lanes worked 46, 64 and 57 µs for a read under Larkspur, and 109, 112 and 114 with 4.7 times the writes. That is 80 µs for a write again.
A twelfth's six lanes would go from about two fifths busy to three fifths, and a hit waits for whatever its lane has begun. In a simple queue that makes the waiting part over twice as long.
[Reads already go first](reads-first.md). The rest needs a cheaper write, or writes on other threads than their shard's, which we did not build.

**NBD's long writes.** fio wrote 200, 269 and 253 requests of 1 MiB a second at depth 4, with both cores full. This is the last run's CPU for one request, in ms:

| fio | the gateway | both lanes | the stores' writers | the coordinators |
|--:|--:|--:|--:|--:|
| 0.4 | 1.7 | 3.6 | 1.2 | 0.9 |

Of the lanes' time, sockets are 23%, our copies 18% and polling 9%. The rest is flat, and admitting and staging have most, with 5% each: a request is 128 writes, each ordered, mirrored and committed by itself.
On 32 cores the goal leaves each of four requests 4.2 ms, of which two flushes take 1, and they take [5.9](nbd-workers.md). Twelve lanes would be only a fifth busy there, so we take the wait for these stages in a row, not for a lack of cores.
Workers gave 6%, and more blocks under way [up to a quarter](nbd-workers.md). One write for a run of blocks would need new messages.

## What stands in the way

**The machine is full, and half of it is TCP.** At the peak a read has 64 µs of the 32 cores. The bare messages take 38, and ours 60. With a tenth to spare, requests queue at their node's thread and wait for their lane's turn on a core.
The measurements that show it are the 47% of its time that a lane waits for a core, the 8 and 12% of idle polling, and a hit's p50, which is 2.0 times the bare one at half the rate and 3.5 times at the peak.

No simple fix is left. Yields within a round, short time slices and moving lanes [gave no clear gain](reads-first.md#fixed-holds-and-other-ways-to-poll), and [datagrams](datagrams.md) and [io_uring](cheaper-messages.md#io_uring) lost.
Between the measured rates, twice the limit falls at about 330,000 reads a second. So at the peak it needs half as many cores again, or a third less CPU for a read, which is all of our own code.
