# 1561: a resync kept a clone's dropped write

**Found by** a scenario of the simulator that was written for another guard. 3,000 random seeds with clones had passed over it.

**How it showed.** A clone's first write of a block reached only the primary, which then died. Readers went on seeing the inherited block. Once that server was back and led again, they saw the write. No release has clones.

**Cause.** A resync sends "unwritten" for such a block if that is still current. It asked the function that the cache asks, which had learnt to say version 1 for an inherited block. So the copy seemed overtaken, and was left out.

**Fix.** `Log::is_current` is about the disk again, and the cache asks `Log::shows`.

**Test.** `a_resync_undoes_a_first_write_that_a_failover_has_dropped`.
