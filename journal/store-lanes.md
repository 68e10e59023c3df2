# One store for several lanes

The store had one caller. It read tmpfs inline and a real disk through 16 threads, so the headline figures skipped a cost that users pay. With
[lanes](../docs/protocol.md#server-lanes) it has up to 64 callers, and the file must not depend on their number.

All timings are from 12 cores of a Zen 5 VM (Linux 7.3, ext4 on a virtio disk) that was busy with builds and tests, often at a load over 100.
Variants ran in turn. Figures are medians, with ranges in brackets, and those of different tables cannot be compared. The commands:

    cargo run --release -p onecopy-store --example store_lanes -- DIR LANES [REQUESTS_PER_SECOND]
    onecopy-compare goal disk-read|disk-load|peak|kill OLD NEW

`store_lanes` gives the store 27 reads and 20 writes for each 100 requests, as Larkspur does.

## What is shared

The losers were weighed on paper only.

| option | why not |
|---|---|
| A file for each lane | The layout would follow the threads, and each lane would pay for its own flushes. |
| One lock over the whole store | Every miss and many evictions look a version up, and `Disk::state` returns a reference. |
| A lock for each shard's index | A compaction stays simple, but an eviction takes a lock, if an idle one. |
| A thread that owns the store | Two hops for each read. |

**A lane owns its shards' index, and the lanes share the journal and the free slots.** A slot is retired only by the lane that has its block. So
that lane can hold it back while it reads it, and a read takes no lock at all. The price is that only a lane can repeat its part in a compaction. They
take turns, and each commit gives the one whose turn it is some bytes to spend. The rounds of a flash cache go in turns too, since the disk has one stamp.

A lane that hangs during its turn holds those two up until the server [is restarted](bugs/314-hung-lanes-and-cgroups.md): the journal grows, and a full flash cache holds writes back. Commits go on.

The timers for seals, growth and the scrub belong to whichever lane last had work. Giving them to lane 0 would have woken it for every other lane's seal.

The slow tier's queue needed no lock or wake-up either. It is a ring of times at which each place is free, so a read knows at once when it is due.

A mistake that a test caught: a compaction began when a group was closed, by sizes that the lanes report only when they poll. A long burst with no poll
started one far too early. It now begins in a poll.

## Contention

On tmpfs, with 8 lanes, two runs each:

| the lock | at 500,000 requests/s: write mean, p99 | flat out |
|---|---|--:|
| the standard mutex | 17 to 21 µs, 112 to 141 µs | 1.63 to 1.75 million/s |
| **spinning for about 20 µs first** | 14 µs, 53 µs | 1.99 to 2.13 million/s |

It was the sleeps that cost, and not the waits. A ring of an eventfd for each lane in each commit was next, so a lane that is awake is now told by a flag.
At a busier time, five runs each:

| lanes | flat out, thousand requests/s |
|---|--:|
| 1, before lanes | 413 (356 to 473) |
| 1 | 422 (395 to 483) |
| 2 | 731 (670 to 871) |
| 4 | 1,263 (1,164 to 1,460) |
| 8 | 1,193 (1,120 to 1,308) |

What is left is one thread copying every commit into tmpfs, which lets one write in at a time anyway. In two servers of three lanes, flat out, the lock
took 0.3% of all the CPU.

Finding a block was 2.4% of a server's profile at the peak, in a cold tree of all regions. With an array of regions it is 1.4%.

## Reads

One 8 KiB read at a time, p50, by a small C program:

| | tmpfs | disk: the submitter's time | disk: all | from a kill to closed sockets |
|---|--:|--:|--:|--:|
| `pread` | 1.75 µs | 38 µs | 38 µs | 0.2 to 0.4 ms |
| **AIO** | 1.91 µs | 13 µs | 30 to 35 µs | 55 to 71 ms, with one context or nine |
| io_uring | 9.1 µs, of which 0.8 in the submitter | 16 µs | 35 µs | 0.2 ms |

io_uring is no faster, hops threads on tmpfs, and is refused in containers, so it would be a second path. It would end the wait after a kill.
Servers on tmpfs now pay that wait, as those on disks always did: after a kill at a third of the peak, calls resumed in 88 ms (82 to 115), against 62 (47 to 88).
AIO's own functions take about 0.3% of a server there, and its CPU for a read was 27.9 µs (26.2 to 28.8), against 29.7 (26.1 to 31.0) before.

Completions are taken from the kernel's ring with no system call. `RWF_NOWAIT` turns back a read that would wait for the inode's lock, which growth
takes, or for a hung disk's full queue. The threads stay for those, and for machines that have run out of `fs.aio-max-nr`. A lane makes its
context at its first read.

The threads for all reads were timed again, by making `Device::reader` return `None`, or in the two series of two runs with the commit before
30d9318. Each line is a series of its own:

| µs, disk / tmpfs | runs | threads | **the lane** |
|---|--:|---|---|
| one read at a time, held to 250 | 2 | 299 / 276 | 294 / 281 |
| | 3 | 356 / 324 | 334 / 311 |
| | 3 | 312 / 296 | 296 / 302 |
| RAM-hit mean, 3 servers at 33,000 reads/s | 2 | 38 / 37 | 47 / 37 |
| | 4 | 102 / 75 | 82 / 79 |
| | 5 | 58 / 45 | 67 / 75 |
| | 4 | 51 / 43 | 54 / 49 |
| flash mean on the disk, in those four | | 334, 763, 441, 424 | 339, 426, 385, 344 |

The lane's reads are quicker, and the servers took 0.3 to 0.8 cores less. The hits are the doubt. A submission to this virtual disk takes 13 µs, and hits
wait behind it: in the quietest series they were 25% slower than on tmpfs, where the threads cost them 4%. The others are too noisy to tell. If a quiet
machine confirms it, the next thing to try is to have the polling writer submit to the lane's context.

## Several commits at once

Built in 0d1599e, with a writer thread for each, and taken out in 4a78ef4. On the disk, five runs each:

| | one commit | two |
|---|--:|--:|
| 1 lane at 14,000 requests/s: write mean, µs | 332 (296 to 605) | 347 (223 to 659) |
| 4 lanes at 80,000 | 532 (348 to 1,100) | 695 (570 to 1,600) |
| 4 lanes flat out, thousand requests/s | 188 (99 to 207) | 172 (138 to 178) |

Four did no better, and neither did tmpfs with 8 lanes. Each commit brings two heads and a flush, and that seems to cost this disk what the overlap saves.
A disk with a long flush and real parallelism might gain, and none was at hand. It would not be free:

- A head that allows two in flight makes the loss of the last two heads look like a tear. Today that is known for damage.
- Space that one commit fills with zeros may be written by the next, so such a commit must run alone.
- A flush that fails may drop another commit's writes, while that one's own flush succeeds. The trial did not handle this.

## One buffer

| for each block, in the server's own code | checksums before | now | copies before | now |
|---|--:|--:|--:|--:|
| a write at the primary | 2 | 1 | 3, and a fill with zeros | 2 |
| at the mirror | 2 | 1 | 1, and a fill with zeros | 1 |
| moving between tiers | 1 | 1 | 1, and a fill with zeros | 0 |
| a read, up to its reply | 1 | 1 | 0 | 0 |

These are counted by reading. The primary's second copy is into the mirror's link, and one more puts a block in RAM. The first cannot go
while blocks lie unaligned in frames, since direct I/O needs them aligned.

The store's own check could not simply go, as a wrong checksum in the last commit makes a start take all of it for torn. A flag on `Content` would have touched every
message. So the rules ask the store for a checked copy, which cannot change, and the store knows that buffer again by its address.

## A backup copied over the file

The watch compared the heads with those that it had last seen. So the scrub had to leave an old head for a second, and a busy store replaced all eight
before any look. Comparing with the store's last commit does not cure the second. Journal pages outlast a look, but two bad copies of one are also what damage looks like. So the
watch has two slots of its own. A backup that is too short to reach them, and is written without truncating, still escapes it on a busy store. Its stale blocks then fail their checksums.

## What checks it

Shuttle schedules three lanes and the writer with time stopped, so a lost wake-up is a deadlock. With four wake-ups removed at once, four of its six tests
deadlocked. It does not model weak memory, so all that crosses threads goes under the lock or a swap, but for counts and flags that may be late.

Miri needs a nightly toolchain, which was not to be had, and could not run AIO's system calls. The tests of `aio.rs` ran under Valgrind 3.19, built with
`--features rustix/use-libc-auxv`. Its only reports are of events past the ring's first page. The kernel maps three pages for a depth of 8 there, and Valgrind seems to know of one.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- A lane submits its reads with Linux AIO, up to 64 at a time, and collects them in its own loop. A read that would make it wait, for a file system's lock or a full queue, or that gives only part of its block, goes to one of 16 threads. So do all, on a file system that cannot tell. A lane can still wait while the file system reads its own metadata. If the disk hangs just then, the lane fails over as a hung one does. One more thread writes the commits. `flash_latency` and its queue of 128 reads stand for one device, whatever the number of lanes.
- A **compaction** keeps the journal short. It repeats the shards' states and the whole index in the journal, a little with each commit and one lane after another, then moves the journal's start to where it began. One starts when the journal exceeds 256 KiB, plus 28 bytes for each block, 36 for each 16-block stripe that has been written, and about 28 for each receipt. On a full disk it waits until the receipts fit. If a lane hangs for 2 s in its turn, its shards are replayed from the journal and repeated for it, from where it had come to. That reads the journal once for each, and takes the memory of one shard's index.
