# 3103: a restore took two plain volumes for a clone

**Found by** an independent test of recovery in 0.6.0.

**How it showed.** A volume of 8 PiB had discarded blocks 16 TiB before its end. After a restore, it and the volume created before it were closed for good.

**Cause.** A survey takes any discard at the address of a clone's marker for that marker, and the largest plain volumes reach those addresses. The restore believed it over the list of volumes.

**Fix.** A marker counts only if the list vouches for neither the clone's id nor its base's as a volume's.

**Test.** recovery/restore_takes_two_plain_volumes_for_a_clone.py.

**Cost.** None.

**What is left.** If no list vouches for a volume of over 8,176 TiB, a discard at such an address still passes for a clone's or a snapshot's marker. Only another format of the markers would end that.
