# 1074: a disk whose blocks were all lost did not lead until a write

**Found by** simulator seeds 1000002062, 1000002894, 1000003245 and 1000008265, which did not become healthy.

**Cause.** A suspect disk with no sound block was tried with its damaged ones, which never read. Only a block that is written and read back could end its failing, and no write or repair had brought one since its start.
Its partner led meanwhile, and both stayed in sync.

**Fix.** The trials of such a disk make a block up, and write it only to a spare place. That ends the verdict "failing". The disk stays suspect, which only `clear-suspect` ends.

**What failed.** The same fix in 69cd5920 lost 64 of 64 acknowledged writes on real processes, and was undone. The disk was only misreading them, and [`recover`](1054-a-read-error-is-no-answer.md) went by that verdict.
A caller's write ended it in the same way. Since 5bff3754 `recover` refuses beside any suspect disk, and a block is made up for no other.

**Tests.** `a_disk_whose_blocks_are_all_lost_leads_again_with_no_write_and_stays_suspect`, the four seeds, and the cases of 1054.

**Cost.** Such a disk shows as suspect, and no longer as failing, even if it only misreads. If an operator clears it, `recover` believes that, as it did after any write.
