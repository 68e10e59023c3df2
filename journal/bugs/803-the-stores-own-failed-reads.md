# The store's own failed reads are not counted

Found by an independent review of 0.4.0, cases loss/failed_reads_of_a_tier_are_not_counted.py and failed_reads_of_bookkeeping_are_not_counted.py.

**Shown by** a mirror with a rotten flash or a dead disk that stayed `healthy`, so `ok-to-stop` agreed to stop its partner.

**Cause.** Only reads that the rules had asked for were counted.

**Fix.** The store counts every failed read that reaches no caller: between the tiers, in the scrub of its bookkeeping, and in reading a commit back. A lane takes those at each tick, counts them towards suspicion, and begins its trial reads. A repair that cannot be read back counts too.

**Test.** processes/store/src/tests/tier_health.rs, `a_block_that_flash_cannot_give_stays_there_and_is_damaged`, and the simulator's `a_dead_disk_that_no_caller_reads_becomes_suspect`.

**Cost.** Each lane takes the store's lock a few more times in a tick.
