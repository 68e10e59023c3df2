# Few lanes lead

## The problem

On 51 machines 0.6.0's defaults carried 275,000 to 324,000 of Larkspur's 500,000 reads a second. Each of 36 servers had four lanes, so a node had 144 connections and 1.9 packets for each read.
With `threads = 1` it had 0.84, and the rate was 441,000 to 486,000. Two lanes in each node then gave 560,000 in one run. [An earlier look](where-the-time-goes.md#fewer-packets) had seen the same, and kept four lanes.

**The question for separate machines:** which layout of lanes carries 500,000 reads a second, and twice 0.6.0's? On 32 cores the 144 lanes crowd each other, so a run there cannot tell packets from threads.
The smallest cluster that can has 51 machines: 12 nodes of 8 cores, 36 servers of 4 and 3 coordinators of 2.

**A cluster now has at most 64 lanes, or one for each server.** That is option A. Option B carried no more, and cost more. It gave 1.2 to 1.5 times 0.6.0's rate, and [the goals were missed](where-the-time-goes.md#before-and-after-one-lane-a-server).

## The options

| option | what we expected | built |
|---|---|---|
| **A. Fewer lanes by size** | With 72 in a cluster, half of one lane's gain. One lane seemed a poor default: it had carried 66,000 Larkspur reads a second against two lanes' 85,000, 13,000 writes against 27,000, and 79,000 to 87,000 reads of one block against four lanes' 200,000 | 29851eaf |
| B. Keep the lanes, and lead on few | A's gain. Mirroring leaves the lanes that serve reads, and all four still lend a hot block | ecd073a5, taken out by 99cb5297 |
| C. One connection, with a hand-over between threads | At most 8% fewer packets at a fixed rate, and half flat out. About 2,000 lines and new messages, and a hung reader silences all lanes | no |
| D. The relay | Nothing, as it copies each connection by itself | no |

## On separate machines

These are quick builds, with the [method](where-the-time-goes.md#method-of-both) of the table of where the time goes. The layouts took turns, and each figure is one run, in thousands of reads a second.
`bench --lanes 2` stands in for a node's second thread. A was set by `threads`, and B by its commit's two switches.

| layout | lanes of a server: all, leading, mirroring | one thread in a node | two | a node's packets for a read | a server's work for a read, µs |
|---|--:|--:|--:|--:|--:|
| 0.6.0 | 4, 4, 4 | 355, 367, 394 | 375 | 1.8 to 1.9 | 95 to 99 |
| A, 72 lanes | 2, 2, 2 | 459 | 512, 446, 486 | 1.2 | 60 to 66 |
| B, 72 lead | 4, 2, 2 | | 492, 463, 482 | 1.2 | 75 to 78 |
| **A, 36 lanes** | 1, 1, 1 | | **524, 573, 520** | 0.8 to 0.9 | **42 to 44** |
| B, 36 lead | 4, 1, 3 | 495 | 539, 564, 490 | 0.8 | 60 to 65 |
| B, 36 lead and 36 mirror | 4, 1, 1 | 484 | 545, 559, 561 | 0.9 | 52 to 57 |

Only the number of leading lanes matters, and only 36 of them pass 500,000. A second thread does nothing for 0.6.0, whose links are full, and adds about a tenth once they have room.
Under `hot-block`, one run each gave 553 for A's 36 lanes, and 467 for the last row.

Three of the 27 runs had 10 to 30 shards fail over with no fault: two of B's with three mirroring lanes, and one of A's 36. In B's two it was the same server, whose host withheld up to half of its time in these runs.
No call in them took over 0.8 s. The five runs of 0.6.0 had none, which are too few to tell a difference.

## On the kernel's own TCP

One machine of 32 cores ran ecd073a5 with `init`'s shards, on tmpfs with flash at 250 µs, encrypted and at an MTU of 1,500. Cells are the median and range of three runs of 2 s, in turn.

**36 servers** and 12 nodes at depth 512 share the cores, so this shows crowded threads as well as packets. Thousands a second:

| layout | `larkspur` reads | `hot-block` reads | `write-heavy` writes |
|---|--:|--:|--:|
| four lanes | 213 (188 to 231) | 218 (180 to 221) | 65 (49 to 65) |
| A, two | 339 (269 to 356) | 307 (266 to 341) | 101 (85 to 104) |
| B, two lead | 287 (261 to 292) | 263 (255 to 266) | 78 (78 to 81) |
| **A, one** | **423** (410 to 441) | **423** (399 to 427) | **122** (119 to 127) |
| B, one leads | 348 (348 to 349) | 337 (334 to 340) | 95 and 96, in two runs |

**Three servers** have a core for each lane, so this shows what a server gives up. The waits are at a twelfth of the peak from four nodes, in µs. The rates are flat out from 12 nodes at depth 128.

| layout | a hit's median | its p99 | a write's median | `larkspur` reads | `hot-block` reads | `write-heavy` writes |
|---|--:|--:|--:|--:|--:|--:|
| four lanes | 49 (46 to 62) | 188 (183 to 228) | 320 (299 to 393) | 409 (383 to 434) | 356 (342 to 446) | 108 (107 to 111) |
| A, two | 47 (41 to 49) | 187 (160 to 194) | 312 (297 to 358) | 271 (262 to 337) | 279 (231 to 301) | 75 (58 to 78) |
| B, two lead | 46 (43 to 47) | 186 (174 to 198) | 317 (307 to 332) | 301 (285 to 350) | 296 (218 to 323) | 81 (74 to 89) |
| **A, one** | 57 (52 to 60) | 280 (266 to 330) | 459 (456 to 528) | 163 (124 to 166) | 158 (146 to 176) | 37 (33 to 39) |
| B, one leads | 54 (53 to 60) | 272 (269 to 288) | 417 (411 to 436) | 165 (154 to 169) | 154 (153 to 167) | 47 (45 to 50) |

## Why A

We expected B to win, and were wrong. The leading lane does nearly all the work, so B keeps none of the ceiling for reads, and a quarter more of it for writes.
Nor did its other lanes help with a hot block. A node merges its reads of one block, so 12 nodes never have many at a lane.

B also left these to mend, which A does not have:

- Partners need twice the links, each busy in one direction. A server's work for a read was a fifth to a half more.
- A table deals only the shards that a server has at its start. So a server that was added would lead on all its lanes until it restarted.
- A limited credential's allowance of grants assumes that the lanes hold equally many shards, and would have halved.
- A node keeps a connection to each lane that only mirrors. They were silent, at two to five packets in a run, but they counted in how long a request waits for company.

64 lanes leave clusters of up to eight servers as they were, and give 36 servers one each. With 72 they would have two. Sizes in between were not measured.

## What it costs

**On a fast network, a cluster of over 32 servers gets slower at Larkspur's rate.** The three servers ran again at 5c4f7117, after a lane's tick was shortened, on another host:

| lanes | a hit's median | its p99 | a write's median | `larkspur` reads | `hot-block` reads | `write-heavy` writes |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | 53 (52 to 65) | 200 (192 to 242) | 363 (336 to 369) | 373 (355 to 385) | 337 (333 to 363) | 104 (100 to 106) |
| 2 | 56 (43 to 57) | 205 (157 to 277) | 382 (294 to 404) | 280 (253 to 312) | 232 (227 to 272) | 61 (55 to 72) |
| 1 | 58 (51 to 83) | 237 (201 to 344) | 465 (382 to 627) | 145 (139 to 152) | 151 (130 to 158) | 33 (31 to 36) |

So one lane adds 0.1 ms to a write, and about a fifth to a hit's p99, whose ranges overlap.
A server's ceiling falls from 124,000 reads a second to 48,000, where Larkspur needs 14,000, and from 35,000 writes to 11,000, where `write-heavy` needs 7,000.
One block alone gets one lane's rate. We could not run 36 servers with cores of their own on a real network. `threads` gives the lanes back.

No message changes, and the number of lanes could always change at a restart. So an upgrade needs no stop, and older libraries learn the new table as they learn any.
