# What the speed changes of 0.7.0 gain together

Each has its own entry: [the tick](a-tick-costs-its-work.md), [fewer lanes](few-lanes-lead.md), [a node's second thread](a-nodes-second-thread.md) and [the coordinators' polling](a-coordinator-polls.md). [Separate machines](where-the-time-goes.md) have their own table.

c2dc7b7a, which has `init`'s shards and none of those, took turns with 28dccdca on 32 cores of an EPYC. These are quick builds, and each figure is one run, in the order of the runs.
**The host withheld 2.5 to 7.6 cores on average, and even the bare messages fell behind the peak.** So the table shows only that no gain or loss is larger than that noise.

| | c2dc7b7a | 28dccdca | bare, in all six |
|---|---|---|---|
| `goal peak --duration 2s --ram 26MiB`: thousands of reads a second | 267, 162, 288 | 314, 238, 264 | 379 to 497 |
| there, a read's CPU, µs | 154, 264, 146 | 133, 162, 157 | 48 to 69 |
| `goal twelfth --duration 2s --ram 16MiB --sync-latency 500us`: a hit's p50, µs | 77, 150, 97 | 88, 96, 115 | 50 to 56 |
| its p99 | 684, 4,137, 1,487 | 932, 1,184, 1,963 | 136 to 173 |
| all reads' mean | 176, 611, 266 | 212, 234, 329 | |
| a write's p50 | 2,384, 5,214, 3,095 | 2,804, 2,746, 3,527 | 635 to 650 |
| a read's CPU | 183, 182, 181 | 173, 181, 182 | 55 to 61 |
| `goal one-hit`: p50, µs | 44, 46, 38 | 43, 37, 38 | |
| SQLite: a point query, ms | 0.040, 0.039, 0.040 | 0.049, 0.036, 0.038 | |
| a commit of one row | 4.6, 5.4, 4.5 | 6.1, 4.3, 4.4 | |
| a scan | 154, 162, 152 | 164, 162, 112 | |

The twelfth was slower in two pairs of three. In both, the host withheld somewhat more from the newer build. A coordinator that sleeps may also wake later on such a host, which was not told apart.
A lone hit is no slower, though an earlier measurement of the second thread had suggested it. PostgreSQL was not timed.
