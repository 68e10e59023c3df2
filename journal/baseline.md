# The baseline

All later speed is measured against commit b3e3d2f, the baseline. The `larkspur` workload has not changed since.

## On a quiet machine

A virtual machine with 32 AMD EPYC cores and nothing else running, loopback TCP, data on tmpfs. Six runs,
each on a new cluster: `onecopy up --servers 36 --ram 52MiB --flash-latency 250us`.

`onecopy bench --workload larkspur --rate 500k --duration 10s` (12 nodes, 8 GiB):

| | best | median | worst |
|---|--:|--:|--:|
| reads/s reached | 442,800 | 438,500 | 426,900 |
| mean wait for a miss | 6.4 ms | 7.6 ms | 10.3 ms |
| RAM hit, p99 | 22.7 ms | 26.4 ms | 38.3 ms |
| servers' CPU | 15.5 cores | 16.0 | 16.3 |
| nodes' CPU | 9.7 cores | 9.9 | 10.2 |

It does not hold the peak, so these waits are queueing. 69% of misses hit storage RAM. No answer was wrong.

`onecopy bench --workload ram-hits --nodes 1 --depth 1 --size 256MiB --duration 3s`, on the same cluster:
p50 59 to 72 µs, p99 205 to 277 µs. Each request finds its server asleep, since one node spreads 14,000
reads a second over 36 of them.

## On a busy machine

These show that it works, and their times say little: 32 Intel cores with a load average near 60.

| Run | Result |
|---|---|
| `larkspur --rate 100k --duration 1m`, 12 + 36 | 10 reads : 4.97 evictions : 0.99 writes; no wrong answer; 266,273 copies audited, clean |
| `--trace arc-oltp.csv --nodes 1` | 914,145 accesses; 56.1% of misses from storage RAM; no wrong answer; clean |
| `demo` on 2 cores | 19 s; mean wait for a miss 322 µs with the victim cache off, 171 µs with it on |
| `qemu-img convert` and `compare`, `fio --verify`, a stop and start | pass |

## Later comparisons

The peak, three runs of each commit in turn, on machines of one kind whose hosts were more or less busy. Each cell is
the runs' range. No answer was wrong in any.

| Series | Commit | Reads/s | Mean wait for a miss | RAM hit, p99 | CPU time lost to the host in a run |
|---|---|--:|--:|--:|--:|
| Quiet host | b3e3d2f | 415k to 437k | 7.6 to 48 ms | 26 to 276 ms | 0.1% or less, and once 7% |
| | before a node judged congestion by delay, and before the policy's duel | 489k to 490k | 0.44 to 0.52 ms | 2.0 to 2.9 ms | 0.1% or less |
| Somewhat busy host | b3e3d2f | 409k to 421k | 12 to 18 ms | 39 to 64 ms | 10 to 30 s |
| | 12fd183 | 477k to 479k | 1.06 to 1.09 ms | 4.5 to 5.0 ms | 2 to 5 s |
| Busy host | b3e3d2f | 281k to 375k | 230 to 1,213 ms | 641 to 2,777 ms | 89 to 137 s |
| | 12fd183 | 367k to 455k | 2.6 to 22 ms | 17 to 171 ms | 8 to 132 s |
| Quietest host | 433103d | 493k to 494k | 0.34 to 0.43 ms | 1.6 to 1.8 ms | under 0.2 s |
| | 0429bb5, the same code as 12fd183 | 488k to 495k | 0.29 to 0.45 ms | 1.3 to 1.7 ms | under 0.2 s |

The second series looked like a regression from the first. The last one timed the commits from before and after those two
changes side by side, and found none: the host alone moves the mean from 0.3 ms to over 20. In the worst run of the third, 1.25% of
populations were dropped.

For 0.2.0, on two more hosts. The manual's table is the first of these series.

| Series | Commit | Reads/s | Mean wait for a miss | RAM hit, p99 | CPU time lost to the host in a run |
|---|---|--:|--:|--:|--:|
| Somewhat busy host | b3e3d2f | 404k to 432k | 8.6 to 24 ms | 30 to 92 ms | 2 to 45 s |
| | 0.2.0 | 488k to 492k | 0.57 to 1.09 ms | 2.4 to 5.6 ms | under 5 s |
| Quiet host | 0.1.0 | 484k to 488k | 0.57 to 0.67 ms | 2.0 to 2.7 ms | under 1 s |
| | 0.2.0 | 493k to 494k | 0.50 to 0.58 ms | 1.6 to 2.8 ms | under 3 s |

So 0.2.0 gained about a tenth there, and the ranges touch. [Its changes one by one](node-cpu.md) had promised about a quarter.
We have not found where the rest went. Part of the higher rate is that a check counts as a read.
