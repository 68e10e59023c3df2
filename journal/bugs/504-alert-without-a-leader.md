# 504: with no leader, the alert for shards that are down stayed silent

**Cause.** `OnecopyShardsNotServing` compares the shards in service with `onecopy_shards`, which only the leading coordinator exported.

**Fix.** Every server exports it too. If nobody does, no server runs either, and the rule fires.

**Test.** `shards_that_are_down_raise_their_alert_with_no_leader`, on a real Prometheus.

**Cost.** A query that sums `onecopy_shards` must take its `max` instead, as the shipped ones always did.

Found by: the review of 317d1f6.
