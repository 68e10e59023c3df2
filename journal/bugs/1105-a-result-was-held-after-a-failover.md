# 1105: a write's result was held back after it had waited through a failover

**Found by** the simulator's seed 26771, in which a contended `write_if` [once took 5.01 s](909-a-review-for-every-shard.md).

**How it showed.** That seed's timings have moved. In 21,000 further seeds with single faults the longest call took 4.55 s, in seed 8431, where a node knew its write's result for 0.65 s before it told the caller.
Five nodes that raced for a block through an election of 4.3 s then had a `write_if` of 5.4 s.

**Cause.** For fairness, a node tells the winner of a contended block only once its other callers have won too, or after a second, and a loser when its turn has come. It did so however long the call had already taken.
[544's fix](544-a-late-conflict.md) covered only the losers that were in line when the primary was lost.

**Fix.** A call that has taken 2 s gets its result at once.

**Test.** `the_result_of_a_write_that_has_waited_through_a_failover_is_not_held_back` fails without it. It was staged only in the simulator.

**Cost.** Such a caller's next try may conflict, or make another's conflict. Where every write takes over 2 s, loops of `write_if` race freely.
