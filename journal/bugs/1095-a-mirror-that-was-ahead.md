# 1095: after an upgrade from a killed 0.2.0, intact blocks were lost for a moment

**Found by** the review's guard `upgrade.py resync tiers=1`. It came with [812's fix](812-a-lone-copy-was-barred-for-good.md) or near it: 0.4.0 failed no read in 35 runs, and 2c5077b8 did in 3 of 28.

**How it showed.** Reads failed their checksums for up to 3 s, and then succeeded.

**Cause.** The mirror had a later write of the block than the primary, which nobody had been told of. Until the resync undid that, it said that it could not supply the primary's version, so that copy counted as alone and lost.
Afterwards it said that it had missed the version, and the copy was served.

**Fix.** It gives the primary that second answer at once.

**Test.** That guard, made to fail for any block that is logged as lost: 8 of 24 runs before, and 0 of 24 after. It needs a build of 0.2.0.
CI has the simulator's `no_block_is_lost_until_a_resync_has_undone_the_later_ones_of_its_mirror`, in which a read ends as `Corrupt` without the fix.

**Cost.** None.
