# A dead or crawling disk behind flash keeps its shards

Found by an independent review of 0.4.0, cases failover/dead_disk_tier_stops_writes.py and crawling_disk_tier_keeps_its_shards.py.

**Shown by** writes that fell from 600 a second to 40 or 85, with `status` healthy.

**Cause.** Nothing measured the disk tier's commits, and its failed reads counted as work.

**Fix.** Each tier has its own rates of reads, blocks and commits. After a failed read, of a head too, time counts as spent until a good one. Version 6's heartbeat carries the new rates.

**Test.** `a_disk_behind_flash_that_holds_writes_back_is_dropped_only_if_it_is_dead_or_crawls`. In one run of each case, the longest write took 2.1 and 2.6 s.

**What lost,** on paper: reporting held-back writes in the old field. They would be held against flash's baseline, so load alone would put a sound server out.

**Cost.** A crawling disk tier is seen only once the cluster speaks version 6.
