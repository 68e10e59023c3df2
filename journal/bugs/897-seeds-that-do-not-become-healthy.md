# 897: a shard is not handed back, and seeds do not become healthy

**Found by** the check of the promises, and searches of the simulator.

**Shown by** one shard that was [not handed back](v4-a-shard-that-never-went-back.md) in 60 s, seeds 9000004490 and 9000004537, and one write of 7.5 s in `promises_hold_through_damage`.

**Tried.** Both seeds pass now, perhaps only because their timings have moved, and so do all 5,000 of their plan from 9000000000 on. They are kept in `seeds_that_once_failed_pass`.
Of 1,000 seeds with a failing disk, one did not become healthy. That was [1039](1039-repairs-bury-a-slow-supplier.md), which is fixed.

**Not fixed.** The shard and the write were not staged again, so their causes are unknown.
