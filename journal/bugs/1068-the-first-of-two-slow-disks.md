# 1068: of two slow disks, the first to finish accused the other

**Found by** restoring `the_first_of_two_slow_disks_to_finish_judges_nobody`, which had gone with the old detectors. It was not staged on real processes.

**Cause.** A disk with no queue holds its partner to the baseline, even if it has just been as far below that itself.

**Fix.** For 5 s after it was saturated, it asks no more than what it did then, or has done since.

**Test.** That one, which fails without the fix.

**Cost.** A disk that mends and stays idle judges its partner up to 5 s later.

## The other two tests that had no heir

| test | now |
|---|---|
| `nor_is_either_thrown_out_for_silence`, an expected failure | `two_servers_whose_links_are_equally_narrow_blame_nobody_for_lateness` has the same 1,000 timings, and allows no failover for any cause. |
| `a_lane_that_hears_only_an_idle_partner_goes_by_the_partners_of_the_other_lanes` | A disk no longer judges itself. `a_disk_with_an_idle_partner_is_judged_by_its_other_partners` has the same rates and verdicts. Only a partner that sees the shortfall goes on without it. |
