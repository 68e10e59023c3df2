# Where a light volume waited

## The problem

Beside a heavy volume, a light one's p99 should stay within 3 times its own, for reads and writes. After [light links went first](bugs/721-light-links-first.md) it grew four to ten times, and beside a flood of writes its median grew ten times.

**The goal is met beside RAM hits, and for reads beside a scan. It is missed for writes beside a scan, for both beside a bulk load, and for writes beside a flood that fills slow disks.**

## At a full core

| where it waited | change |
|---|---|
| A volume that was served from RAM, or whose reads were still in its sockets, had nothing open, so it was not heavy. | A volume is also heavy if it sends 512 requests in a tick to a saturated lane. A request now costs an increment, where it cost the store of a time. |
| [Reads go first](reads-first.md), so each step of a write was put off for up to 2 ms, and its note for 5. Beside a bulk load the light volume's own reads did that. | Nothing is put off while a link is light. |
| The mirror took the write, and the primary its answer, only in the next round. | Partners' links are light too, while any node's is. |

`tests/cases/load/beside_a_neighbour.py` ran on an idle EPYC, with `quick` builds on tmpfs. Each cell is p99 beside over p99 alone, in three runs. Each column adds to the one before, and all but the first held the queue to 3.25 times the unloaded wait. Commit 011fe187 has switches for most of this.

| | before | credit, and who is heavy | nothing put off | light partners |
|---|---|---|---|---|
| bulk load: reads | 4.0, 4.2, 3.0 | 2.7, 3.8, 2.8 | 3.4, 1.6, 1.8 | 2.4, 3.4, 2.4 |
| writes | 5.3, 9.0, 3.8 | 2.7, 6.7, 5.7 | 5.7, 6.4, 4.0 | 1.9, 4.2, 3.6 |
| its thousands a second | 41, 49, 52 | 37, 41, 45 | 37, 40, 40 | 53, 46, 46 |
| scan: reads | 5.3, 7.1, 6.3 | 4.0, 2.7, 3.8 | 3.0, 1.9, 2.2 | 1.3, 3.6, 2.4 |
| writes | 9.0, 8.5, 7.1 | 10.1, 8.5, 10.1 | 4.5, 2.5, 6.3 | 1.6, 5.3, 2.5 |
| its thousands a second | 297, 303, 322 | 231, 303, 307 | 250, 280, 288 | 293, 300, 327 |
| RAM hits: reads | 7.5, 8.5, 9.5 | 2.5, 3.4, 2.4 | 2.5, 0.8, 1.3 | 1.7, 2.2, 2.0 |
| writes | 9.5, 10.7, 12.0 | 6.3, 8.5, 6.3 | 3.4, 1.6, 2.5 | 2.5, 3.4, 2.2 |
| its thousands a second | 355, 392, 376 | 328, 354, 419 | 335, 360, 361 | 362, 391, 427 |

With the factor of 4 that stayed, three later runs gave:

| beside | reads | writes | its thousands a second |
|---|---|---|---|
| a bulk load | 3.0, 3.8, 2.8 | 3.6, 4.8, 3.8 | 52, 52, 62 |
| a scan | 2.4, 2.1, 2.7 | 2.4, 4.2, 4.0 | 348, 354, 388 |
| RAM hits | 2.2, 2.4, 1.7 | 2.7, 2.5, 1.9 | 375, 367, 440 |

Three or four clusters ran at once, and a p99 of writes rests on ten writes. The third column's calm reads were twice as slow in some runs, which flatters it.

**Wrong guesses.** We took the putting off for the main cause, but by itself it changed no p99: the scan was not yet seen to be heavy.
And a shorter queue does little for the tail beside a bulk load. In an earlier turn, with nothing put off:

| times the unloaded wait | median write, ms | p99, ms | bulk writes, thousands a second |
|---|---|---|---|
| 4 | 0.9, 1.1, 0.9 | 2.8, 3.3, 3.3 | 42, 49, 58 |
| 3 | 0.9, 0.8, 0.8 | 3.0, 2.5, 2.8 | 34, 48, 46 |
| 2.5 | 0.7, 0.7, 0.7 | 3.0, 2.5, 3.8 | 39, 44, 40 |
| 2 | 0.7, 0.7, 0.7 | 2.5, 3.3, 2.4 | 36, 36, 32 |

What makes those last 2.5 ms was not found.

## At a full disk

Slow syncs alone do no harm: with 15 ms and 8,192 writes in flight, the light p99 went from 54 ms to 60 to 71, before and after. It takes a disk whose rate is the limit, and that was staged only in the simulator.

There the **unloaded wait crept up**. A lane measures it while it drains its queue, but the disk still had other lanes' and servers' writes. It then allowed four times that, which the next lane measured in turn.

| change | median light write in ms, where it is 32 alone: 2 servers × 1 lane | 2 × 4 | 3 × 1 | 3 × 4 |
|---|--:|--:|--:|--:|
| before | 156 | 228 | 244 | 1,272 |
| only: all drain by the wall clock, and not by their uptimes | 156 | 228 | 192 | 400 |
| only: a wait beside other lanes' writes counts half | 116 | 144 | 148 | 284 |
| **now** | 124 | 136 | 116 | 196 |
| the same, at 3.25 times the unloaded wait and not 4 | 112 | 136 | 96 | 176 |
| the flood's writes a second, before and now | 173, 161 | 196, 173 | 283, 227 | 347, 292 |

The factor stayed at 4: at 3.25 a bulk load kept 35% of its disk in one seed, which is too far from its equal share. The row for now has both changes, and these:

- A drain's low rate no longer passes for a line that will time out, which had ended the light volume's favour. That took a median from 328 to 192 ms.
- A wait counts as unloaded only once the lanes have been so for twice its length. Taking the shortest wait of a drain was worse: after one stall of the disk, the median was 388 ms.
- [A cut](bugs/1079-credit-collapses-on-slow-syncs.md#a-cut-in-place-of-a-drain) has replaced the drains on doubt.

**Cost.** A flood beside a light volume has 7 to 20% less of such a disk. If its writes then wait 10 s, it gets the whole disk for a while, as before.

**Left.** The median is 3.5 to 6 times the calm one in twelve layouts, and the p95 5 to 16 times. A light write waits for the commit before its own, and for all that shares its own. Letting it pass would need two commits at a disk at once, and an order of versions for each volume.
Each flow also keeps one write open, which on twelve lanes is a queue by itself.

## An independent test

Partners' links now have turns in the middle of a round, so we looked for a lost or reordered commit, and for a starved newcomer. Debug builds of three servers shared one core with their nodes.
Two nodes kept 512 calls in flight on the same blocks of one volume, four in five of them writes. Two light ones shared 64 blocks of another. Servers were killed, frozen for 1.5 s and stopped in turn, and after each fault a new node made calls.

| flushes | faults | light calls, and the longest | heavy calls, and the longest |
|---|--:|---|---|
| 2 ms | 3 | 6,196; 0.92 s | 162,733; 2.5 s |
| tmpfs | 5 | 8,974; 0.86 s | 150,092; 2.6 s |

Each history was linearizable, no call failed, each audit was clean, and no new node was held up. A jump of the wall clock was only read: it moves one drain, as nothing but the phase is taken from it.
