# 165: a forked disk's list of volumes won a restore

**How it showed.** As in [164](164-a-fork-that-is-no-copy.md), one server had run under coordinators that were put back from a backup. In a later restore its list of volumes, with a higher revision, deleted a live one.

**Cause.** `--no-disk-is-a-copy` was truthfully given, and cleared `superseded`.

**Fix.** Two more signs of a fork keep that risk, so the plan needs `--accept-data-loss`:

- A list of volumes would replace another, though its epoch began without some of those.
- Two disks' last epochs came of one earlier epoch, and neither of the other.

**What failed.** With the first alone, one restart of the true coordinators hid the fork, and 384 of 512 blocks were cut off.

**Tests.** The last case of `a_disk_that_ran_under_coordinators_who_were_set_back_is_a_risk_though_it_is_no_copy`, and `two_disks_that_left_one_epoch_for_two_others_are_a_risk`.

**Cost.** Two servers that each missed another start, with none that ran in both, are named too, unless the shards and volumes are as both left them.

Found by: a separate check of the operator's tools.
