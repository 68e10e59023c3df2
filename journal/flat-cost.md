# A cost that does not grow with shards or servers

**Problem.** With 256 shards instead of 24, an idle server of three took 4.5% of a core instead of 2.1 (debug build, busy machine). Its profile was ticks, reviews and the counting of promises.
Each flush and each note also visited every shard. An idle node among 750 servers took 4.4%, for some 1,700 renewals a second.

**Roofline.** With 8 partners and 3 coordinators a server sent 190 packets a second, took as many, and ticked 40 times. At 25 µs each that is 1% of a core with no work at all.

## Servers

2c99b04b made these changes together, and they were not timed apart.

- A **quiescent** shard gets no tick, review or place in a heartbeat. Taking a shard to change it wakes it, anything amiss with the lane wakes all, and each is visited once a second.
  So a condition that is missing from `is_settled` costs a second and no hang, and every fault runs the code that it ran before.
- Flushes and notes go to the shards that staged or stored something.
- A heartbeat's answer lists changes to a standing set of leases.
- A promise that covers a lane's every shard is counted once.

b10d77fc then sends a heartbeat along with the answer to the partner's, which makes three packets of four.

| % of a core, one run each of a debug build on a busy machine | before | after |
|---|--:|--:|
| quiescence, 3 servers with 24 shards | 2.07 | 1.68 |
| quiescence, with 256 | 4.45 | 2.07 |
| shared packets, 30 servers | 2.03 | 1.78 |

| an idle server of 150 with 4,096 shards, release builds in turn on 16 otherwise idle cores | % of a core in each run |
|---|--:|
| 6fbd3e81 | 2.46, 2.07, 1.92 |
| **now** | 1.40, 1.15, 1.18 |
| with a tick every 100 ms | 0.98 |
| and a heartbeat every 200 ms | 0.65 |

**The goal of 1% is missed on purpose.** The last two rows were built in 32ca87da and taken out in e1616980. A lane's report counts for 250 ms, a gap of 300 ms is a stall, and a lag of 250 ms starts a dispute.
Slower ticks and heartbeats use most of that slack, for half a percent.

A quiescent shard's lease is still extended ten times a second. Deriving it on demand was not built: every reader of a lease, the simulator's checker too, would have had to ask first.
The request to the coordinators still names each shard, and so does a node's renewal.

### 24 shards against 256

Three servers of one lane, `bench --workload larkspur --nodes 2 --size 256MiB --rate 40000` for 4 s on tmpfs, and then a kill. Three runs in turn.

| | 24 | 256 | 256 at 6fbd3e81 |
|---|--:|--:|--:|
| mean miss, µs | 144, 91, 93 | 92, 111, 109 | 123, 110, 90 |
| p99 of RAM hits, µs | 333, 197, 212 | 215, 301, 291 | 349, 292, 209 |
| median write, µs | 618, 375, 375 | 389, 424, 442 | 532, 485, 394 |
| longest wait after the kill, ms | 6, 8, 9 | 12, 11, 11 | 19, 12, 15 |

A failover takes 3 ms longer. The other ranges overlap, so these runs show neither a cost nor its absence. Other trials ran on the machine's other half meanwhile, which was a mistake.

## Nodes

A link that nobody has used for 3 s **rests** (c094034e). Hits pass the node's rules by, so the pool marks a lease as used, with one store between two renewals.
An idle node among 750 servers now takes 2.0% (one run, with its caller's loop and up to 16 lanes). The goal is 1%. What is left was not profiled. Each lane still ticks, and walks its links.

| option | verdict |
|---|---|
| Longer leases | Not built. The lease is the fence, so every failover would pay. |
| Renew through one server or the coordinators | Not built. Each primary must be able to refuse its own. |
| End the sessions | Not built. Hidden frames are reclaimed or freed, so the node would work or lose its cache. |
| Rest in every cluster | No. A first hit then waits for a round trip, which is not worth it with 256 lanes or fewer. |

## The hottest block

Rules 74 and 75 (c094034e). The lanes share a snapshot of the slot and one atomic deadline, so a write withdraws it without a message.
Asking each lane to let go would have made writes wait for a lane that hangs. Checking each reader at the lender would have needed the owner's roster there, and the ticket stands for that.

**A wrong guess.** Nodes first borrowed only over links that they had. That spread the reads on four cores, and not at all on sixteen, where each of a node's eight lanes has a link with one server lane.
A node now dials the lender. The reads are then counted evenly over the lanes, but **the gain in reads a second has not been measured**.
In the run that did not spread, one lane served 66,000 to 92,000 reads a second, against 86,000 to 103,000 at 6fbd3e81. Many other changes lie between the two.

A block that is written every 100 ms or more often is never spread.

## 1,000 machines in the simulator

The first model gave each coordinator one core and 25 µs for each message. Leases and keepalives took half of that, and 13,000 writes a second the rest. Late notes were then repeated and relayed,
and the queue grew to 15 s. A real coordinator has eight such threads for 750 servers, and reads a server's notes in one call, which the model still omits. With those threads the queue stays within 10 ms.
So a large cluster's coordinators need their cores. Leases still cost each of them by the number of servers.

| | the leader's messages a second | its busiest thread | longest queue there | entries changed | longest call |
|---|--:|--:|--:|--:|--:|
| no fault | 35,000 | 13% | under 0.01 s | 0 | 0.03 s |
| a domain of 38 servers is frozen | 39,000 | 16% | 0.01 s | 608 | 0.82 s |
| it returns | 60,000 | 32% | 0.01 s | 912 | 0.03 s |

The full run passed all its fault phases, and was stopped after 40 minutes in the closing audit, whose search for lost blocks was quadratic in the shards. That is mended, and 50 nodes with 150 servers pass to the end. The full run has not been repeated.

## A stale read of a hot block

One seed in 100,000 (2000002478) borrowed a block after its discard. The hot block was withdrawn by its copy's slot, and a lane whose RAM shrinks renumbers its slots.
A review, 699 aimed simulations and four million checked reads had missed it. It now goes by its address, and a test moves the copy first.

## A second look at idle cost

| % of a core | before | after | change |
|---|--:|--:|---|
| a node among 750 servers | 2.0 | 1.4 | a06138e4: a tick passes all links by, until one is changed or due |
| a coordinator of 750 | 81 | 78 | 15ecbc99: one hash lookup for each shard instead of four in a tree, one read for each message, and one timer |
| a coordinator of 100 with 4,096 shards, debug build, busy host | 20.4 | 15.9 | the same |
| a server among 150 | 1.15 to 1.40 | 1.29 to 1.43 | none; built without LTO, beside another trial |

All but the last are single runs, and those with 750 were not made in turn. **Both goals of 1% are still missed.**
A coordinator's cost follows its 7,500 requests a second, each with a wake-up, far more than their shards. Over half of a server's is the kernel's, for some 200 wake-ups a second.
Only fewer heartbeats would cut either much, and that lost above.

**The hottest block, timed.** Eight nodes read one block, one read at a time, in three runs in turn. One lane served 79,000 to 87,000 a second, and four lanes 194,000 to 213,000, with the median down from 84 to 34 µs.
