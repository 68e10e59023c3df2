# 897: a shard is not handed back, and seeds do not become healthy

**Found by** the check of the promises, and searches of the simulator.

**Shown by** one shard that was [not handed back](v4-a-shard-that-never-went-back.md) in 60 s, seeds 9000004490 and 9000004537, and one write of 7.5 s in `promises_hold_through_damage`.

**Tried.** Both seeds pass now, perhaps only because their timings have moved, and so do all 5,000 of their plan from 9000000000 on. They are kept in `seeds_that_once_failed_pass`.
Of 1,000 seeds with a failing disk, one did not become healthy. That was [1039](1039-repairs-bury-a-slow-supplier.md), which is fixed.

**Not fixed.** The shard and the write were not staged again, so their causes are unknown.

## Thirteen more seeds

| seeds | cause |
|---|---|
| 19169, 26069, 1000008061 | The model. A server that a clone had displaced was let in again, but stayed awaited until the next fault. Real coordinators end that wait as soon as it runs. |
| 9000006153, and seven with a failing disk | [1072](1072-two-disks-gauge-each-other.md) and [1073](1073-a-scrub-put-its-disk-out.md). That plan mends a slow disk by making its reads instant, which was kept, as it is the harder case. |
| 1000002894, 1000003245 | [1074](1074-lost-blocks-kept-a-disk-failing.md). |

1072 needs slow disks, and 1074 lost blocks, so neither is known to explain the shard or the write.

A later search found seed 1000007468, just before 6e9b5e67: a node lost its power while its links rested, and its grants were still listed 13 s later. No answer was wrong. That was [930](930-a-dead-nodes-copies-in-the-simulator.md) again.

## The shard and the write, again

The only record of the shard is seed 407002 of the promise check. That has [a fix and a test](v4-a-shard-that-never-went-back.md), and the seed [passed afterwards](../promise-check-10.md).

`promises_hold_through_damage` then ran with three seeds, and its form for the other kind of disk with two, on four cores that mostly had other work too. Of 5.5 million calls, the longest that was not excused took 2.1 s.
No log of the write of 7.5 s was found, so its cause stays unknown.

## Seed 9000004490, again

It failed again at cf2b56c1, and that was [1300](1300-lost-blocks-starved-a-resync.md). It needs lost blocks and a `resync_rate`.
