# 881: A writer lost its lock behind its own writes

**How it showed.** A large update never committed on a slow link.

**Cause.** The renewal queued behind up to 512 blocks.

**Fix.** Batches go through a window that grows only while answers come within a heartbeat. Its cost was not measured.

**Test.** `a_writer_on_a_slow_link_does_not_lose_its_lock_behind_its_own_writes`, which fails with 0.4.0's library.

Found by an independent review of 0.4.0, whose case is listed under this number.
