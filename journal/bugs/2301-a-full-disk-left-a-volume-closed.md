# 2301 and 2405: a full disk left a volume closed for good

**Found by** the review of 0.6.0, with `rollback_on_a_full_disk_closes_the_volume_for_good.py` and `promotion_fails_once_a_round_has_filled_the_disks.py` in `tests/cases`.

**How it showed.** A rollback or a promotion closed the volume, and failed at its first write each time. Nothing that would have made room was allowed on a closed volume.

**Cause.** It wrote in the order of the blocks, and never reached the discards.

**What failed.** Discarding after a refusal is not enough. A snapshot's blocks are copies, so the last state may need more room than the first, and after a round that filled the disks it needs exactly as much.

**Fix.** A rollback and a round estimate each server's room first, and are refused with nothing changed. If a disk fills all the same, the command discards what it can, and tries each write again for a lease.
A volume whose rollback cannot end can be deleted with its goal.

**Tests.** Those scripts, `promotions::it_frees_the_room_that_a_round_has_filled`, and `rollbacks::one_that_lacks_room_is_refused_while_the_volume_is_open`.

**Cost.** One more status from each server. A rewrite that would leave a disk with under 4 MiB and a thirty-second of its blocks is refused.
