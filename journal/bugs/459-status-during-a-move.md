# `status` called a healthy cluster unavailable while shards moved

**Shown by** asking for `status` all through three drains and three additions. One answer of 268 was `degraded`. With one coordinator frozen, 13 of 63 were `unavailable` and 2 `degraded`. Every shard had both its copies throughout.

**Cause.** The servers and the coordinators are asked at once, and the map comes last, a second later if a coordinator is silent. A server that had been given a shard in between had said nothing of it, so that copy counted as missing.

**Fix.** If the newest entries have a process in sync for a shard that it did not report, the servers are asked again, at most twice. A server with a hung lane is left out, as it reports none of that lane's shards.

**Test.** `status_asks_again_if_a_server_answered_before_its_shards_moved_to_it` fails without the fix. With it and a frozen coordinator, all 130 answers of two runs were `healthy`.

**What that missed.** A separate check of it saw the same after a hand-over, where the heir had answered as a mirror. So a shard's term now counts too, and `so_it_does_if_one_answered_before_the_lead_passed_to_it` failed before.
`ok-to-stop` took its own census, and wrongly refused 9 of 611 times while shards moved. It now asks again in the same way, and refused none of 1,384. `ok_to_stop_asks_again_if_a_partner_answered_before_its_shards_moved_to_it` fails without that.

**Cost.** While shards move, `status` may ask each server three times, which takes 2 s more if one is silent.

Found by: a remark on a drain.
