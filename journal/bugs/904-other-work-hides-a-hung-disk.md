# Other work hides a hung disk

Found by an independent review of 0.4.0, cases failover/reads_of_unwritten_blocks_hide_a_hung_disk.py and flash_commits_hide_a_hung_disk_tier.py.

**Shown by** reads that timed out with `status` healthy, and writes that waited 11 to 14 s.

**Cause.** Any load that ended counted as progress, even one that took no device or the other tier. So did commits on flash, while the disk behind it held every write back.

**Fix.** A tier hangs if it owes a read and answers none. Commits on flash excuse no write that is held back. Open work lowers a rate.

**Test.** `reads_of_unwritten_blocks_hide_no_hung_disk`, `reads_of_one_tier_hide_no_hang_of_the_other` and `commits_of_other_writes_excuse_a_wait_unless_it_is_for_the_disk_behind_flash`. In one run of each case, the longest call took 2.4 and 2.2 s.

**Cost.** One more atomic addition for each read of a device. Not timed.
