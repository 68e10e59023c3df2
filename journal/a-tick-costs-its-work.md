# A tick costs what its work does

**Problem.** `init` gives each of 36 servers 160 shards, where `up`, and so every goal, gave 16. With 160 a lane stood still for 369 µs every 25 ms, and with 16 for about 100.
At a twelfth's rate a hit's p99 was 507 µs (369 to 716) against 354 (192 to 548). At the peak the mean of all reads was 2,536 µs (2,107 to 4,315) against 769 (543 to 1,395), and nobody had traced why.

c2dc7b7a gives `up`, `demo` and the goals `init`'s shards, and is the baseline below. Tests and `chaos` start their clusters through the launcher, and keep the numbers that they had.
`up` takes 0.2 s longer to be ready, with 3 servers or 12 (one run each, on three crowded cores).

## What grew with the shards

[Quiescence](flat-cost.md) lets a shard without traffic cost nothing. But any read woke its shard, and a write kept it awake until the next heartbeat. So under load none was quiescent.

| walk over all of a lane's shards | how often | now |
|---|---|---|
| The store added up what a compaction would repeat, in three passes | **at each commit**, thousands of times a second | running totals |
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
| Spread the same walks over the steps of [a lane's upkeep](a-lanes-pauses.md) | Not built. It saves no CPU, which is what the peak lacks, and most of the cost was outside the tick. |
| Let a read leave its shard quiescent | Not built. The order of a heartbeat's shards and the moment at which a session ends would change, and with them the simulator's timings. Writes alone keep four shards in five awake at the peak. |
| Decide after each request whether its shard has work left | Not built. It adds to every hit what the tick can find in one pass. |
| **A third state between active and quiescent** | Chosen. It only leaves out what would have done nothing, so the simulator can check it. |

**The check.** 600 seeds have the same fingerprint of all messages as before. At first five or so did not, as a departed node's session ended some ticks late.
A connection can be closed within a tick, after its primaries' turn, and the end of that tick then found them steady. The end of a connection now makes each directory's sessions due.
