# 464: distant writers hold up an update

What this entry leaves open was later closed by [one line for a hot block](../one-line-for-a-hot-block.md).

Open. It costs only time, and no answer was wrong.

**How it showed.** 16 nodes at a round trip of 380 ms wrote one block in a loop, and a near node updated it. With no fault, the longest update took 5.1 to 6.1 s in three runs, and a write up to 10.2 s.
The line outlasted the updates: 13 s and more after the last one, every write still took over 5 s, where with no update at all they took 1.2 s at most.

**Cause.** Since the fix of [460](460-a-distant-write-missed-every-turn.md), each distant write misses a turn of 100 ms, and then holds a longer one for a round trip.
Any write that finds a line joins it, so plain writers alone keep it alive. That fix stays: without it the update took 1.3 s at most, but 16 and 48 writes timed out in two runs.

## What failed

A turn seems to spare an unconditional write nothing, so three attempts let such writes pass a turn that was given for another.

1. Any unconditional write passes.
2. Also, such a turn is given while writes of the block are held, and a plain write ends it as soon as it is held.
3. The same, but writes that their node marks as a batch do not pass.

The table has the longest waits in seconds, from one simulated run of 30 s each. A near node updates in a loop, and the distant ones repeat a write or a batch of eight.

| | as it is | 1 | 2 | 3 |
|---|---|---|---|---|
| 16 writers at 380 ms: the update | 5.2 | 9.2 | 2.5 | 2.5 |
| a write | 8.0 | 13.7 | 4.3 | 4.3 |
| 16 with batches at 380 ms: the update | 5.1 | 6.5 | 3.6 | 5.0 |
| a batch | 8.7 | 16.6 | 12.4 | 11.0 |
| 5 with batches at 200 ms: a batch | 1.7 | 3.9 | 5.3 | 3.3 |

Each makes distant batches wait longer, so none was taken. By the code, a turn does spare such a write something: one that has crossed another node's write is challenged,
and held for a further round trip, with the block's later writes behind it. A write that passes does that to the holder's. And the primary cannot keep a batch's turn exclusive,
since its first write joins the line as a plain one. Calling neighbours in line together was not tried; their writes would cross in the same way.

**Test.** `many_distant_writers_and_a_near_update_all_end_in_time` is an expected failure.

Found by: a separate check of the fix of 460.
