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
