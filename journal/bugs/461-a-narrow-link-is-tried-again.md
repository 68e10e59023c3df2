# 461: a server with a narrow link is taken back again and again

**Shown by** four servers, and three nodes with 1,024 calls in flight each, half of them writes. One server's link had 50 Mbit/s for 40 s. It lost its shards within 2 s.
Then, about every 8 s, writes waited 2 to 5.5 s. With that server cut off altogether, the longest call took 2.2 s. No call failed, and no answer was wrong.

**Cause**, from the logs and not traced. Its partners begin a resync 5 s after the drop, and stream every new write to it. That fills the link,
and those shards' writes wait until its heartbeats are a second late again. The 5 s never grow.

**Fixed** by [a link's rate](../a-links-rate.md). Longer pauses would make the waits rarer but no shorter, and would leave shards with one copy for longer after a link has mended.

**Test.** `a_server_that_was_dropped_for_its_narrow_link_holds_up_no_more_writes`.

Found by: the check of the promises under load.
