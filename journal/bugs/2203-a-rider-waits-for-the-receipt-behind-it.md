# 2203: one timed-out write stopped all of its node's writes to a shard

**Found by** a test of 0.6.0 with deep queues and short deadlines.

**How it showed.** After a quick failover, every write of one node to one shard waited 30 s.

**Cause.** A node has at most 1,024 numbered writes in a shard, from its oldest open one on. A conditional write rode on a hasty one, so it had no number, and the write behind it had.
When the hasty one was given up, the rider had to be sent and needed a number. None could be freed before the write behind it had ended.

**Fix.** A write that holds a numbered one up may take one of 16 spare receipts. The last four are for the one that holds up the oldest, so that can always go on.
A conditional write that meets a conflict has no receipt, so its number is freed at once. [2314](2314-a-waiting-write-holds-the-oldest-receipt.md) is the other way in which the oldest write stood still.

**Tests.** `conditional_riders_of_writes_that_are_given_up_do_not_wait_for_the_receipts_behind_them` fails without the fix. The script is failover/timed_out_write_stops_a_shard.py.

**Cost.** Other writes have 1,008 receipts in place of 1,024.
