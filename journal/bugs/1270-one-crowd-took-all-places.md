# 1270: discards, or one volume's writes, took all of a lane's places

No release had it. It came with [the bound on memory](../one-bound-on-memory.md), which allows a lane 1,024 open writes.

**Found by** reading that limit for whom it could starve.

**How it showed.** Two servers had one lane each. One node wrote a block at a time, to a volume of its own. These are its longest waits, in single runs of debug builds.

| on another volume | before the limit | with it | now |
|---|--:|--:|--:|
| eight nodes discard 60,000 blocks, which takes 3 s with syncs of 20 ms | 0.46 s | **3.3 s** | 0.63 s |
| four nodes keep 2,048 writes each in flight, and their blocks' holder is frozen | 0.11 s | **0.61 s** | 0.12 s |

**Cause.** The limit used the count that credit goes by, which includes discards. Those need no credit and were not refused, so they kept the count over the limit for as long as they lasted.
And a lane gives credit for 1,024 writes, if half of them wait for a holder. So one volume could take every place.

**Fix.** Only a write that keeps a block in memory takes a place, and it gives that back when it ends. 64 more places are for volumes that have fewer than eight.

**Tests.** `open_discards_take_no_places_from_writes` and `one_volumes_open_writes_leave_places_for_a_quiet_volume`, in the simulator. Without the fix, a write took 1,159 and 452 ms in them.
