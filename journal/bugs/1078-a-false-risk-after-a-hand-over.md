# 1078: `declare-lost` calls a shard at risk after an orderly hand-over (open)

**Found by** the work on that command after 0.4.0. [Its entry](../declaring-a-server-lost.md#a-false-risk-after-a-hand-over) has had it since 3899fcad, before it had a number or a test.

**How it showed.** A server hands its shards over and stops. Its heir dies with no write made, and `declare-lost` wants `--accept-data-loss`.

**Cause.** The heir's first mark is witnessed, which takes the floor past the stopped disk. A coordinator keeps one position for a shard, so nothing shows how far the last write had got.

**Why it is open.** Each of [the options](../declaring-a-server-lost.md#a-false-risk-after-a-hand-over) is unsafe or changes how a term begins. None was built. The command errs on the safe side, and the merge loses nothing.

**Test.** `a_disk_that_handed_over_is_whole_until_its_heir_takes_a_write` is expected to fail.
