# Overload on few blocks ended as "outcome unknown"

**Shown by** a node on a link of 20 Mbit/s that kept 2,048 writes of 32 blocks in flight for 30 s, with a timeout of 3 s. 1,810 were written, and 7,741 ended as "outcome unknown". No answer was wrong.
The flaw is old, but the fix for [449](449-a-deep-queue-times-out.md) made it worse.

**Cause.** A write was kept back just before its deadline only if it left the line with nothing of its block in flight, and its wait counted from when it had joined the line.
Once the line was oldest first, the link carried just the writes that were about to expire.

**Fix.** While calls queue at a link, every write is checked before it is sent, and its wait counts from the call. It needs a seventh of that wait left, plus the time of the slowest recent answer.
None is kept back in the first half of its time. `writes_of_few_blocks_that_a_link_cannot_carry_in_time_fail_without_effect` shows it.

Each cell is written / unknown, in one run of a debug build on a busy machine. The last two rows' builds ran side by side.

| blocks | before the fix for 449 | now |
|---|---|---|
| 8 | 3,861 / 3,577 | 7,202 / 7 |
| 32 | 4,170 / 5,289 | 8,070 / 0 |
| 64 | 7,128 / 2,391 | 8,830 / 2 |
| 256 | 9,202 / 337 | 9,446 / 0 |
| 100,000 | 9,460 / 0 | 9,437 / 0 |

With 256 blocks, 16,384 in flight and the default timeout, 50,848 were written in 150 s, and none was unknown.

**What lost.** The seventh alone left 907 unknown with 256 blocks, more than before the fix for 449.

**What failed.** The first form, which the table shows, believed a single slow answer. After one pause of over half the timeout, 613 of 1,000 queued writes failed at once. A separate check found that,
and so did seeds 8882, 10372, 13912 and 15032. Now only two slow round trips in turn count. The test is `one_pause_fails_no_queued_write_that_still_has_time`.

**Cost.** Under overload a write may fail, without effect, after half its timeout if answers take about as long. Time that it waited for a failover counts too. Each waiting call holds one more time.

Found by: a separate check of the fix for 449.
