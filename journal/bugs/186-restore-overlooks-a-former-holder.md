# 186: a restore named no risk for a drained server that still kept blocks

**How it showed.** By reading: a drained server keeps a shard until its holders owe no block, so it may have a block's only good copy. A plan without its survey
named no risk, and that disk could then never join.

**Cause.** An unsurveyed server that was drained or absent counted as missing only if a shard still involved it.

**Fix.** It is also missing while a shard lists it as a former holder, or has a list that has overflowed.

**Test.** `a_drained_server_needs_a_survey_until_its_shards_have_released_it`.

**Cost.** Such a plan needs that survey, or `--accept-data-loss`.

Found by: a separate check of the operator's tools.
