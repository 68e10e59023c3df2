# A node's second thread

**Problem.** On separate machines with few connections, a node's one calling thread works 77% to 84% of the time. Two threads with twice the depth made 560,000 reads a second, where one made 441,000 to 486,000.
The library had [lanes](node-lanes.md), but a program had to bring a thread for each.

## What was built

A caller with work for several lanes already offers all but the first to other waiting threads. The background thread can now be one of those. So there is no new way to reach a lane, and no new message.

**When.** The plan was to begin once a caller is 75% busy. But the library cannot see whether a caller that is away computes or sleeps, and a lone blocking caller is busy with work that nobody could share.
So it counts the time spent on lanes that were due together. Relief begins when that is 40% of a tick, and ends below 25%. A lone call has one lane, and so counts nothing and crosses no thread. The two shares were reasoned, not tuned.

**Where.** The thread yields between its polls. If others take over a quarter of its core it leaves, after as little as 200 µs, and tries again 250 ms later. A node that is kept to under four cores has one lane by default, and so no relief. That is the case at the 32-core peak.

## Options

| option | for | against |
|---|---|---|
| A thread for each lane | | [lost before](node-lanes.md#who-drives-a-lane): a lone miss took three times as long |
| **It takes offered lanes only** | the caller's loop still sets the batches, and a lone call never meets it | it idles while the caller runs its own code |
| It reads the sockets too | faster in most runs below | it takes a lone call's reply too, and that work can keep it going. Batches probably shrink, and packets are what bounds the separate machines |

**The third is the next thing to try.** It beat the second in all six runs flat out, by 11% to 24%. It needs its own rule for ending, and a count of its packets. Commit e0e8900f has it as the switch `f`, and no relief as `s`, with the script for all figures here.

## What it gains by itself

`quick` builds on 32 cores of an EPYC, over loopback. Twelve servers of one lane had 16 cores, and the nodes the other 16. The switches took turns in one build, for 2 s each.
**The host withheld much CPU in most runs,** so the quiet ones are given first. Rates are thousands of reads a second, and waits µs.

| load | host | no relief | **relief** | it reads the sockets too |
|---|---|--:|--:|--:|
| one queue of 32 hits | quiet | 105, 94, 112, 110 | 186, 167, 128, 146 | |
| | disturbed | 31, 34, 39, 22, 18 | 151, 45, 55, 25, 24 | |
| `larkspur`, two nodes at depth 1,024 | quiet | 166 | 178 | 208 |
| | disturbed | 46, 66, 79, 53, 69 | 66, 75, 86, 73, 84 | 76, 83, 96, 89, 104 |
| the same at 41,500 for each node: a hit's p50 | quiet | 837 | 264 | 131 |
| its p99 | quiet | 3,877 | 1,321 | 520 |
| a hit's p50, in three runs whose first column was lost | quiet | | 141, 138, 155 | 105, 111, 121 |
| `hot-block`, two nodes at depth 256 | quiet; disturbed | 142; 39, 37 | 175; 42, 70 | |
| `write-heavy`, the same | quiet; disturbed | 80; 27, 30 | 84; 34, 36 | |
| five nodes on four cores, hits at depth 64 | quiet; disturbed | 380; 122, 137 | 369; 118, 164 | |
| one hit at a time: the node's cores | quiet; disturbed | 1.00; 0.52, 0.52 | 1.00; 0.56, 0.56 | |
| its p50 | quiet; disturbed | 69; 258, 248 | 92; 260, 278 | |

The price is a second core for each busy node. No run had a wrong answer or a failed call.
The lone hit was slower with the switch on in all three runs, though its CPU shows that relief never began. It ran first, straight after the five nodes' load, which may be why. That was not checked.
At the peak the one pair that kept up made 462 without and 464 with, both on 12 cores for the nodes.

## Who goes without

The NBD gateway has workers of its own. Requests a second from fio, on a disturbed host, where the second run was the calmest:

| | no relief | relief |
|---|--:|--:|
| random read at depth 1, which relief does not touch | 3,844, 9,721, 4,987 | 2,001, 9,942, 4,427 |
| at depth 16 | 18,548, 52,018, 28,303 | 14,317, 56,156, 25,305 |
| read of 1 MiB | 1,107, 4,352, 3,276 | 1,047, 3,793, 1,339 |
| random write at depth 16 | 6,912, 27,759, 25,031 | 4,581, 26,842, 10,077 |
| write of 1 MiB | 315, 958, 521 | 265, 777, 394 |

The first row shows the noise, but large requests lost in every run. The cause was not found. A write waits for its lane's lock, which the second thread may now hold.
So the gateway declines relief. An engine's queue for several threads does too, as PostgreSQL's agent has a thread for every three cores. PostgreSQL and SQLite were not timed.

## Checks

Unit tests cover the rule. `one_busy_thread_reads_its_writes_while_servers_fail_and_come_back` passed 20 times on three crowded cores, where relief may seldom have begun.
One run of `goal kill --nodes 2 --rate 100000` had it on throughout, by the nodes' four cores. Every answer was right, and the longest call took 26 ms.

## A node's profile with 5,760 shards

Two nodes of the peak under `perf`, at 466,000 reads a second. Copies take 10.5%, and `bench`'s own making and checking about 10%. The library's largest function, `on_reply`, has 2.7%.

Two things grow with the shards. `tend_leases` walks all of a busy link's shards in each tick from 150 ms after a renewal, which takes 0.5%. A renewal sets each shard's lease, which takes 0.4%.
With 1,920 shards for each of three servers and a light load, the walk took 2.4%. It could wait until the first lease is near its end. But that moves renewals, and so the simulator's steps, for half a percent. It was left.

## No late recall in a full node

The hope was for the gain of [turning it off](the-whole-machine-at-the-peak.md#what-was-tried), which was a quarter of a hit's wait, at the peak alone. The switch `g` keeps no frame on a link whose hits queue for over 100 µs. That stands in for a full thread, which the rules cannot see.
Only these runs of the peak came near the load, all on a disturbed host. The first row has runs with and without the switch for relief, which is idle there.

| | thousands of reads a second | a hit's p50 | mean of all reads | a write's p50 |
|---|--:|--:|--:|--:|
| as it is | 462, 464, 460, 447 | 1,483, 1,299, 1,241, 2,429 | 3,234, 2,774, 3,851, 5,526 | 11,354, 9,970, 9,953, 15,933 |
| with the gate | 414, 411 | 739, 1,021 | 2,743, 2,980 | 8,110, 8,749 |

A hit is quicker, but a tenth of the reads then wait behind a write and never reach a server. The goal of 495,000 allows 1%. **So it stays out.**
At a twelfth, no late recall at all raised the mean of all reads from 130, 140 and 133 to 143, 164 and 176.
