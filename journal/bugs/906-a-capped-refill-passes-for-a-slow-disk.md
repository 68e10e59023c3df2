# A capped refill passes for a slow disk

Found by an independent review of 0.4.0, case failover/capped_refill_is_taken_for_a_slow_disk.py.

**Shown by** like disks with syncs of 60 ms. The one that was refilled at 1 MB/s was `disk-slow` again and again.

**Cause.** Its rate of blocks was only what it was sent, and was held against a baseline from full commits.

**Fix.** Its commits must also take twice as long as the partner's latest.

**Test.** The two tests named `a_disk_that_is_sent_little_…`.

**What failed.** Holding commits against their best rate. The case still failed, as all its disks had been quicker at their start.

**Cost.** It needs version 6.
