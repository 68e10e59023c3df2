# 460: a distant write missed every turn

What this entry leaves open was later closed by [one line for a hot block](../one-line-for-a-hot-block.md).

**Shown by** five nodes that wrote one block while a sixth updated it once a second, at a round trip of 200 ms. The writes stopped until they timed out. No answer was wrong.

**Cause.** A write waits in line without its bytes, and its turn always lasted 100 ms. The bytes came a round trip later, when the next in line had the turn.
So the write went to the back, the next missed its turn likewise, and the line never emptied.

**Fix.** The primary notes a turn that runs out before its write has come. When that write comes, its next turn is twice as long as it took, and 1 s at most.
This holds for every kind of write in the line. The note lasts 2 s and outlasts the line, which may empty and form again meanwhile. The wire is unchanged.

**Tests.** `writes_from_further_away_than_a_turn_lasts_get_past_updates` fails without the fix.
`a_distant_writer_that_freezes_in_its_longer_turn_costs_a_second_at_most` checks its cost. In one rerun of the first case the longest call took 1.9 s, down from 10 to 16 s.

**Cost.** A node that freezes just after it has missed a turn holds the line for up to 1 s, where it was 100 ms.

## Left open

A distant write still misses one turn, and then holds the line for a round trip. So its wait grows by that and 100 ms for each distant node in line.
So does that of any call behind them, which is [464](464-distant-writers-hold-up-an-update.md).

A loop of `write_if` can starve at such a distance, though each of its calls ends. A loser is told with the turn, but by the code its node gives that back once the read
has taken 50 ms (`READ_PATIENCE`). Of five loops at 200 ms, one won nothing in 12 s, before the fix and after it. In one run beside two updating nodes,
a loop won before the fix, and not in 12 s after it; that was not traced.
`distant_loops_of_conditional_writes_all_win` and `a_distant_loop_of_conditional_writes_wins_beside_updates` are expected failures.

Found by: the check of the promises under load, and the loop of `write_if` by a test of the fix.
