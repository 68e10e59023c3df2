# 1030: overwriting lost blocks makes a disk suspect

**Found by** the test of 1009's fix. Its script was lost, and case untrue/overwriting_lost_blocks_makes_a_disk_suspect.py stages it again.

**Shown by** seven lost blocks, one short of the limit, that were overwritten while reads of them were under way. `status` then said `disk-suspect`.

**Cause.** A failed read counts unless its block is known to be damaged. The write had cleared that note by the time the read ended.

**Fix.** A failed read of a version that has been replaced does not count.

**Test.** `lost_blocks_that_are_overwritten_under_their_readers_count_once` and the case fail without the fix.

**Cost.** A first failure is not counted either, if a write of its block commits during the read.
