# 126: a read that a dispute overtook was served

**Shown by** one full run of the tests. `a_wrong_page_that_passes_its_crc_is_never_read_and_the_rest_are_confirmed` got a block whose two copies of format 1 differ, where the read must fail. It was the right copy, by chance.
That did not recur in 152 runs, nor in 109 with a server frozen for a while, and its logs were not kept.

**Cause**, from the code and the simulator. If the partner's answer takes over a second, the primary reads its own copy again. An answer that differs then bars the block, and counts as a refusal.
But a read that was under way still gave its bytes, and they were served, as nobody was left to ask. In the simulator that was the wrong page. That the failed run took this path is not proven.

**Fix.** A dispute also bars the reads that were under way. It costs a lookup for each read of a shard that owes a block.

**Test.** `a_read_that_a_dispute_overtakes_gives_no_wrong_page` fails without it. No separate check has tried this fix.

Found by: CI.
