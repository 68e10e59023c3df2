# 3507: two spoiled slots passed for a restored backup

**Found by** an independent test of 0.6.0.

**How it showed.** A disk flipped a bit in each write for 2 s. Its server exited with "blocks was overwritten", or with its partner down took no more writes. So it did for one flipped bit in each of two slots at rest.

**Cause.** The store's watch writes a canary to two slots at once, and took any difference in both for a copy. One burst of a fault spoils both.

**Fix.** Each write of a canary has a new random mark of 128 bits, and is read back. One that did not arrive is not relied on. A slot counts as replaced only if more than 16 bits of its mark differ. Any other content differs in about 64, and that includes an older canary.

**Test.** `a_bit_that_flips_in_every_slot_passes` and `a_canary_whose_write_is_lost_passes_and_a_later_backup_does_not` in the store, and the three forms of failover/spoiled_writes_pass_for_a_restored_backup.py.

**Cost.** Two more reads at each look that renews a canary.

**What is left.** If the first sectors of both slots are wiped after they were read back, that still looks like a backup. The slots lie apart.
