# 1074: a disk whose blocks were all lost never led again

**Found by** simulator seeds 1000002894 and 1000003245. A scenario had met it before, and had been given a write to get past it.

**Cause.** A suspect disk with no sound block is tried with its damaged ones, which never read. Only a block that is written and read back can clear it, and no write or repair had brought one since its start.

**Fix.** Once such a disk counts as failing, its trials make a block up. It goes to a spare place, like any other trial's.

**Tests.** `a_disk_whose_blocks_are_all_lost_leads_again_with_no_write`, and `two_unconfirmed_copies_that_differ_are_both_damaged_even_in_a_move` without that write. It was not run on real processes.

**Cost.** A disk that goes on failing gets one such write a second in each lane, as after any caller's write.
