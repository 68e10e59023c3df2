# 1073: a scrub had its own disk put out

**Found by** simulator seeds 10000003468 and 10000004890.

**How it showed.** A disk with reads of 8 ms, a few of them far longer, lost its shards to a much quicker partner about every 10 s.

**Cause.** Any read's wait made a queue. A scrub or a rereading keeps two reads open in each lane however slow the disk is, so a short queue never ended.

**Fix.** Only writes, and reads whose bytes somebody wants, make a disk saturated. A disk that hangs under a scrub still counts as hung.

**What failed.** Holding background work at its floor for as long as the disk is saturated mended both seeds, but not the scenario: the floor is enough.
The fix at first also hid the scrub's queue from the pacer, so a disk that slowed down got 14 s of reads (seed 10000006999). The pacer now gives way while any work has waited 100 ms.

**Test.** `a_scrub_does_not_prolong_a_short_queue_until_a_quicker_partner_puts_the_disk_out`, and `nor_does_it_bury_a_disk_that_slows_down`. It was not run on real disks.

**Cost.** A mirror whose reads are slow stays in sync until somebody waits for one.
