# 467: a slow note holds up a pair

**Shown by** a pair of one lane each, with 64 writers and every coordinator down. Each write to one host's place for notes took 100 or 150 ms. Writes waited up to 10 s, and 6 of 200 and 27 of 159 timed out.
With no delay, or with 300 ms, none waited over 0.24 s. No answer was wrong.

**Cause.** A lane [waits up to 200 ms](462-a-hung-note-stopped-the-pair.md) for each shard's note, and those waits add up.

**Not fixed.** A limit on their sum would end the waits, but a busy pair on a sound host would reach it too. Its writes would then be acknowledged ahead of their note, which widens
[103](103-a-witness-for-every-commit.md). That trades a right answer for time. One wait for all of a lane's shards would be safe, and was not tried.

**Test.** `a_lane_waits_no_longer_for_a_slow_note_than_for_one_that_hangs` is an expected failure.

Found by: a separate check of the fix for 462, on real processes.

**Ended** by bd13b7b9: [no pair serves on its own word](../no-pair-on-its-own.md).
