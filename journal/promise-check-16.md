# The promise check of 6594ada8

**One loss, 4310: the way back from a second site leaves zeros.** The recorded rounds had no wrong answer, second copy or lost write in 4,581,800 calls.
It was an optimized build with debug assertions, on three cores, with every store in memory. So no power cut met a real disk, and the waits are those of a full machine.

## 4310

If a site is lost in the middle of a shrink, the way back lists the changes first, and ends the shrink afterwards. The blocks that this discards are in no list, so 3,584 of 4,096 read as zeros after a move "with no loss".
A reading of `round.rs` found it. `tests/cases/backups/way_back_zeroes_what_a_shrink_had_left.py` shows it, in three runs of three, and once with a rollback's shrink. Both controls hold.

The rounds could not have found it, as they finish each shrink and grow the volume again before the next command. So the rig now has [`lineages.py`](../docs/promise-check.md#long-histories), which varies sizes and the order of commands against an exact model.

| seed | shrinks | ways back | blocks compared | faults | result |
|---|---|--:|--:|--:|---|
| 1, 2 | killed at random times, which seldom falls among the discards | 24 | 899,672 | 50 | held |
| 3 | half are killed as soon as the size drops | 86 | 842,034 | 34 | **4310, three times** |
| 4 | the same, but finished before each way back | 91 | 1,235,866 | 55 | held |

Together they had 267 imported chains of backups, and 687 commands that were cut short. Their other counts include steps that did not apply.
Seed 3 also had a false alarm. The model did not know that a killed round may have handed on its count of promotions, and now finishes such a round.

A separate script killed 18 rounds of up to 5,000 blocks, between writes, discards, resizes and rollbacks. Each of the 13 rounds that ended gave the source's blocks.

## The rounds

All had `init`'s shards, which are 3,360 for 42 servers. Those had their gatherers, and one lane each.

| seeds | servers | episodes | calls | result |
|---|--:|---|--:|---|
| 1601000 to 1601002 | up to 4 | a server away for 60 s, backups, snapshots, clones, rollbacks, a second site, an accepted loss, roles | 2,804,471 | right. One round broke off |
| 1602000 | 42 | a kill, a freeze, a cut, snapshots, a server frozen for 60 s | 744,490 | held. No call waited over 1.5 s in a timed fault |
| 1602001 | 42 | roles, a rollback, a second site and the way back, beside damage, power cuts and moves | 1,032,839 | right. **D1 failed** |

- **1601000** erased a server 0.4 s after another's cut of 0.5 s had ended. `status` was settled in between, but the cut one was then put out, so the rig had erased an only copy. Its shards refused to serve, as they must.
  Faults inside an episode now wait for a second settled `status`, as those between episodes did. That round never reached its final sweep.
- **1602001** had at least eight calls that ended 0.5 to 0.7 s past their deadlines. Some 55 processes shared the three cores, which the smaller round had already filled. We take that for the cause, and have not shown it.
- With 42 servers, an export of 24 MiB took 7 to 14 s. We did not trace that.

**Most of the 119 promises were not exercised,** among them nearly all on coordinators, relays and sick links. [The last whole check](promise-check-15.md) has those.
