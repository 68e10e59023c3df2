# A tick costs what its work does

**Problem.** `init` gives each of 36 servers 160 shards, where `up`, and so every goal, gave 16. With 160 a lane stood still for 369 µs every 25 ms, and with 16 for about 100.
At a twelfth's rate a hit's p99 was 507 µs (369 to 716) against 354 (192 to 548). At the peak the mean of all reads was 2,536 µs (2,107 to 4,315) against 769 (543 to 1,395), and nobody had traced why.

**The tick is halved, and the goals are still missed.** The peak has back about half of the CPU that the shards cost it. A hit's p99 at a twelfth did not move.

c2dc7b7a gives `up`, `demo` and the goals `init`'s shards, and is the baseline below. Tests and `chaos` start their clusters through the launcher, and keep the numbers that they had.
`up` takes 0.2 s longer to be ready, with 3 servers or 12 (one run each, on three crowded cores).

## What grew with the shards

[Quiescence](flat-cost.md) lets a shard without traffic cost nothing. But any read woke its shard, and a write kept it awake until the next heartbeat. So under load none was quiescent.

| walk over all of a lane's shards | how often | now |
|---|---|---|
| The store added up what a compaction would repeat, in three passes | **at each commit** | running totals |
| A review of every active shard | at each tick, and at **each heartbeat of each partner**: 200 times a second with 16 partners | only unsteady shards |
| A heartbeat looked for the shards of its link, and for any that was catching up | 160 times a second | a flag for each shard, apart from its memory |
| The tick: repairs, resyncs, checks, the lease, each node's session, the commit | 40 times a second | only where there is work, or a deadline has come |
| A file with the list of RAM for each led shard, after a check of the directories for each | every second, in one burst | one check, and the thread gives way after each file |

## Steady shards

A shard that is in sync, at home and undamaged is **steady**. The steps of reads and writes leave it so, and every other event ends it, as does anything amiss with the lane.
The end of the next tick finds it steady again. Each shard is still looked at in full once a second, so an event that wrongly passes for routine costs a second and no hang.

A steady primary's tick looks at its log only if that has a write, or has committed one since the last. It looks at its sessions only if one has a recall, has lost its connection, or may have been abandoned by now.

| option | verdict |
|---|---|
| Spread the same walks over the steps of [a lane's upkeep](a-lanes-pauses.md) | Not built. It saves no CPU, which is what the peak lacks, and much of the cost was outside the tick. |
| Let a read leave its shard quiescent | Not built. The order of a heartbeat's shards and the moment at which a session ends would change, and with them the simulator's timings. At the peak's rate, writes alone would keep four shards in five awake. |
| Decide after each request whether its shard has work left | Not built. It adds to every hit what the tick can find in one pass. |
| **A third state between active and quiescent** | Chosen. It only leaves out what would have done nothing, so the simulator can check it. |

**The check.** 600 seeds have the same fingerprint of all messages as before. At first four or more did not, as a departed node's session ended some ticks late.
A connection can be closed within a tick, after its primaries' turn, and the end of that tick then found them steady. The end of a connection now makes each directory's sessions due.
The simulator's test of this counts look-ups of a shard's state in a second of reads: 152 for each shard before, and at most 10 are allowed.

## Measured

`quick` builds on 32 cores of an AMD EPYC, three runs of each in turn, as the median and range. Times are µs, and CPU is for a read, without idle polling.
"Few" is the baseline with 8 shards for each server. "Totals" has only the store's change, and "now" all three (e0c88697, 48233983 and 963a4ae4). The change to the lists of RAM was not timed by itself.

### The peak

`goal peak --duration 2s --ram 26MiB`, on two hosts. The first withheld up to 5% of the CPU in the first round, which has most of its worst figures.

| first host | baseline | totals | now | few | bare |
|---|--:|--:|--:|--:|--:|
| thousands of reads a second | 455 (390 to 468) | 466 (449 to 469) | 468 (468 to 470) | 478 (452 to 481) | 499 (499 to 500) |
| a hit's p50 | 1,311 (726 to 7,479) | 819 (812 to 1,700) | 825 (703 to 1,025) | 678 (434 to 1,519) | 87 (63 to 89) |
| its p99, ms | 56 (18 to 208) | 24 (21 to 52) | 27 (15 to 28) | 4.7 (3.8 to 160) | 3.7 (0.3 to 27) |
| all reads, mean | 5,704 (2,647 to 33,817) | 3,334 (2,978 to 7,667) | 3,191 (2,382 to 4,079) | 1,211 (861 to 15,795) | |
| the lanes' CPU | 50.9 (45.1 to 67.5) | 45.1 (44.3 to 52.8) | 43.9 (43.7 to 44.9) | 40.9 (39.7 to 46.4) | 21.9 (20.0 to 22.5) |

| second host | baseline | now | now, with no census | few | bare |
|---|--:|--:|--:|--:|--:|
| thousands of reads a second | 465 (459 to 471) | 464 (458 to 471) | 467 (465 to 471) | 476 (474 to 478) | 499 (499 to 500) |
| a hit's p50 | 1,414 (1,151 to 1,517) | 1,066 (946 to 1,297) | 888 (880 to 1,074) | 725 (685 to 766) | 85 (78 to 86) |
| its p99, ms | 41 (8.6 to 45) | 16 (9.3 to 46) | 13 (12 to 16) | 5.3 (5.0 to 6.6) | 0.43 (0.40 to 0.72) |
| all reads, mean | 3,909 (2,307 to 4,304) | 2,740 (2,207 to 4,962) | 2,433 (2,204 to 2,546) | 1,295 (1,277 to 1,578) | |
| the lanes' CPU | 51.6 (49.2 to 53.0) | 48.3 (45.7 to 49.3) | 45.6 (42.2 to 46.8) | 41.3 (41.0 to 43.2) | 21.2 (21.1 to 22.6) |

The lanes' CPU falls by 14% and 6%, with ranges that at most touch. The waits fall at the median, but their ranges overlap, and the rate does not move.
5c4f7117, which has that day's other changes too, gave 465 (463 to 467), a p50 of 1,130 (1,006 to 1,151), a p99 of 24 ms (18 to 63) and 46.0 (45.8 to 50.2) on the second host.

### The other goals

| | baseline | now | few | bare |
|---|--:|--:|--:|--:|
| `twelfth --ram 40MiB --sync-latency 500us`: a hit's p50 | 59 (53 to 75) | 62 (58 to 81) | 59 (56 to 84) | 37 (36 to 42) |
| its p99 | 242 (220 to 428) | 239 (207 to 641) | 222 (208 to 628) | 105 (92 to 121) |
| `peak --workload hot-block`: thousands a second | 447 (446 to 464) | 451 (**395** to 468) | | |
| there, all reads | 1,069 (941 to 2,696) | 650 (597 to 1,089) | | |
| `twelfth --workload write-heavy`: a hit's p99 | 483 (433 to 499) | 441 (412 to 463) | | |
| there, a write's p50 | 2,363 (2,345 to 2,449) | 2,363 (2,333 to 2,378) | | |
| `one-server`: thousands a second, eight lanes | 510 (422 to 570) | **637 (632 to 641)** | | |
| one lane | 117 (107 to 121) | 117 (116 to 118) | | |
| `one-write`: p50 | 1,613 (1,605 to 1,645) | 1,645 (1,621 to 1,663) | | |

We did not find out why one run of `hot-block` was slow, nor which change gives `one-server` its quarter.

## Where the time goes

One run of each under `perf`, for 1.8 s, on the second host. The peak's limit is the bare messages' 500,000 reads a second, with the waits above. All runs on one machine, so there is no slowest machine, and we have no figures by process.

| the peak, in cores of 32, with polling | few | baseline | now |
|---|--:|--:|--:|
| lanes: own code | 8.0 | 9.5 | 9.0 |
| lanes: the kernel, mostly TCP | 10.8 | 9.2 | 9.7 |
| nodes, with the load and the processes' first threads: own code | 5.0 | 5.4 | 5.5 |
| nodes: the kernel | 6.9 | 6.7 | 6.6 |
| coordinators | 1.0 | 1.0 | 1.0 |
| the servers' lists of RAM, and their notes of floors | 0.04 | 0.17 | 0.19 |
| idle | none | none | none |

| ms of a lane's CPU in a second, with all that each calls | peak: few | baseline | now | a twelfth's rate: baseline | now |
|---|--:|--:|--:|--:|--:|
| the tick | 4.5 | 19.4 | 10.5 | 7.2 | 3.6 |
| so one tick, in µs | 110 | 485 | 260 | 180 | 90 |
| reviews, in ticks and after heartbeats | 1.1 | 9.3 | 0.3 | 1.9 | 0.1 |
| the store's sums | 1.0 | 7.3 | 0 | 8.3 | 0 |
| the coordinators' promises, with the commits that they allow | 13.6 | 21.5 | 20.9 | 7.4 | 7.4 |
| nodes' renewals | 0.7 | 3.1 | 2.8 | 0.3 | 0.5 |
| sending heartbeats | 0.7 | 2.9 | 2.6 | 0.7 | 0.4 |
| the census | 1.4 | 2.7 | 2.9 | 1.2 | 0.9 |
| `status` | 0.1 | 0.3 | 0.5 | 0 | 0 |
| nodes' messages, in the rules | 86 | 95 | 92 | 41 | 42 |
| sending to nodes and partners | 139 | 122 | 125 | 116 | 113 |
| all of its rounds | 428 | 462 | 440 | 398 | 383 |

The last two columns are of three servers with two lanes each, unencrypted.

**Why the shards tripled the mean.** No core is idle at the peak, so a lane pays for further work by batching, and [a queue is the price](the-whole-machine-at-the-peak.md#the-roofline).
The shards added 19% to the lanes' own code and 8% to the nodes', and the kernel's share fell by as much. The tick, the reviews and the store's sums were about 30 of a lane's further 42 ms a second.

## What stands in the way

- **At the peak, what is left of the shards' cost is spread thin.** Each shard has its own tables of grants, sessions and writes, so ten times as many stay in no cache. The largest rise over few shards is `look_ahead`, which only fetches them: 0.15 of a core in all.
  Next come renewals (0.07), finding the shard (0.07), and some twenty functions at 0.03 to 0.06. One table of grants and one session for each lane would end that, which changes the directory and the messages.
- **Leases still name every shard,** to the coordinators and to each node. Promises and renewals take 9 ms a second more than with few.
- **The census and its lists** seem to cost 5% of the lanes' CPU, by the column without them, though the ranges overlap and the profile shows only 1.5%. A lap begins every second only because these servers have so little RAM. We would try a longer gap next.
- **Even with few shards the peak is missed,** at 477,000 and eight times the bare p50. So the shards are not what keeps it from 495,000.
- **At a twelfth the shards no longer show, and hardly did.** The p99 is 2.3 times the bare one with `init`'s shards and 2.1 with few. Our guess that the tick sets it was wrong: with two lanes, its pauses covered 0.7% of the time, and now 0.4%.
  A lane there is in a round for 38% of the time, and about two thirds of that is sockets and the store. So a hit often arrives behind other work. It would take fewer messages for a write, or moving the store's commits off the lanes.
