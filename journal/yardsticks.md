# Yardsticks for the write and the miss

Before the commit and the miss are redesigned, four of the measures that would judge them were misleading.

| problem | how we knew | now |
|---|---|---|
| A miss's mean left out the reads that wait behind a write | At a quarter of the peak on 8 cores, 5.4% of reads waited 1,870 µs so. That was 100 µs of a mean of 247 | `bench` reports `all_reads` |
| Five processes on one disk rank designs of the commit wrongly | The trial that took a loaded write from 5.0 times the floor to 2.4 on separate disks lost on the shared one | `up --sync-latency` |
| A write had no floor | The bare messages never flushed | `bare write`, in `one-write` and the twelfths |
| The twelfth had 80 MiB of RAM in a server | Under `ram-hits`, a hit's p99 was 86 µs at that size and 115 at 8 GiB, where the census never rests | the goal `full-twelfth` |

The databases' local peers also read in 63 µs, against the volume's 250. `compare.py` and `sqlite.py` now load `slow_disk.c` into them.

**The baseline is 6a869d82.** It is 5f34b55b with version 7 opened and only these measures added, so later changes can be timed against it.

## Slow flushes

| option | verdict |
|---|---|
| Preload a library into the servers, as the trials did | It needs a compiler wherever `up` runs, and the store would still commit on its lanes, as it does on tmpfs |
| Pass the time down to each writer of a file | A dozen call sites in four crates, for a setting that only trials use |
| **One function for every flush, with a time for the whole process** | Chosen. The store asks the same module whether its file counts as memory |

## A write's stages

The trials traced five stages with a patch. The product counts two sums on the primary, which cost a write two additions: until both disks have it, and from then until it commits.
The rest of the caller's mean is transit. The primary cannot yet tell a mirror's flush from its seal, so those are one stage.

## The full twelfth

Larkspur's data for 24 GiB of storage RAM is 104 GiB, and twice that on disks, which no test machine here has. So the data fills half of that RAM, and no read goes to flash.
The goal shows what a large cache costs a hit. It says nothing of the mean miss.

## First figures

Release builds on 32 cores of an AMD EPYC, three runs of each in turn. 9897aa61 has the fixes of the losses, of 1203 and of 1204, and the split of the primary, but no speed work. Its guided build was not trained again. Times are µs.

| | 6a869d82 | 9897aa61 | bare, beside 6a869d82; beside 9897aa61 |
|---|--:|--:|--:|
| `peak`: thousands of reads a second | 438 (403 to 446) | 440 (428 to 441) | 500; 500 |
| all reads, mean | 1,203 (913 to 10,069) | 1,065 (961 to 2,367) | |
| a hit, p50 | 422 (293 to 1,045) | 357 (325 to 557) | 100; 77 |
| CPU for a read | 70.8 (67.1 to 80.6) | 69.4 (69.0 to 73.8) | 41.6; 39.7 |
| `twelfth`, flushes of 500: all reads, mean | 155 (151 to 175) | 142 (141 to 155) | |
| a hit, p99 | 221 (218 to 333) | 180 (179 to 225) | 120; 113 |
| a write, p50 | 3,170 (3,142 to 3,344) | 3,095 (3,076 to 3,199) | 629; 623 |
| its mean on disks, and at the witness | 1,641 and 1,453 | 1,603 and 1,429 | |
| `one-write`, flushes of 500: p50 | 2,072 (2,058 to 2,148) | 2,130 (2,099 to 2,169) | 578; 597 |
| `mirror-down`, a real disk: a write, p50 | 2,746 (2,298 to 2,841) | 2,886 (2,796 to 3,164) | |
| its mean on disks | 1,508 (1,281 to 1,584) | 1,777 (1,702 to 1,943) | |

The host withheld CPU in each build's first run, and was quieter in 9897aa61's, as the bare figures show. So no gain is claimed.
One cost is clear: with a server stopped, [reading writes back](reading-writes-back.md) adds about 270 µs to the disks' stage.
The baseline's write is 3.6 times the floor alone and 5.0 under load, which are the trials' figures.
