# The NBD gateway: one thread for each connection, and patches that travel together

All figures are from fio's `nbd` engine, 2 s a run, two servers on tmpfs, on a 32-core machine that was busy with other
work (load average about 35). They rank the options, and no more.

## Threads

Waking a thread costs about 25 µs, and a cached read costs about 1. So a connection has one thread, which parses
requests, looks in the pool, drives its own `Queue` to storage and writes the replies in batches. It polls for the
cluster's `poll` time before it sleeps. nbdkit hands each request to a pool of threads, so it stands in for that
design, which we did not build.

Random reads of 256 MiB that are all cached, release build, alternating with nbdkit's memory plugin, median of three:

| request, depth, connections | gateway | nbdkit |
|---|--:|--:|
| 8 KiB, 1, 1 | 43,800/s (runs 24,700 to 62,700) | 18,500/s (10,900 to 29,800) |
| 8 KiB, 16, 1 | 158,600/s, p99 208 µs | 59,600/s, p99 1,958 µs |
| 8 KiB, 16, 4 | 655,600/s | 206,300/s |
| 1 MiB, 4, 1 | 2,880 MiB/s | 2,730 MiB/s |

Large reads are a tie, within the noise. The gateway copies each page into the reply. Sending from the pinned pages
would save that copy, but would let a client that takes no replies pin the pool.

## Writes to part of a block

Several gateways share a volume, so a local lock cannot make read, patch and write atomic. Write-if-version does. But a
client that pipelines small sequential writes then races with itself. So a connection queues the patches of a block, and
the question was whether to write them one by one (`.take(1)` in `write_patched`) or all that wait at once.

| writes a second, depth 32, debug build, one run | one by one | together |
|---|--:|--:|
| 512 B, sequential | 21,100 | 99,200 |
| 4 KiB, sequential | 32,600 | 40,600 |
| 4 KiB, random | 21,600 | 22,600 |

Together is never worse, and costs one counter.

## Zeroing a thin volume

`mkfs` trims, and `qemu-img convert` zeroes, the whole of a new volume. A discard is a durable, versioned write, so
that would give every block of the volume an index entry. The gateway scans the block first and leaves zeros alone.
That is as linearizable as the write, and costs a read for each block that does hold data. The time still follows the
range, not the data; a ranged discard in the protocol would fix that.
