# 1037: `holds` vouched for a buffer whose write had failed

**Found by** a check of clients' records against the promises, with `unsent_write_keeps_its_grant.py`.

**How it showed.** An engine with shared access changed a buffer, and its write timed out during a failover. Afterwards `holds` was true for the old grant, though the block never got those bytes.

**Cause.** A write ended its block's grant only when it was sent. After one that never was, the node reclaimed the frame.

**Fix.** The grant ends when the write is called, wherever that then waits or fails: for a primary, for credit or a turn, in the library's queue, or with no time left.
An attached engine trusts its buffers by its lease and not by grants, so its grant still lasts until the write is sent.

**Tests.** `a_shared_engines_grant_ends_with_a_write_that_is_never_sent` in the simulator, `a_write_that_fails_unsent_ends_its_blocks_grant` with real processes, and the script.

**Cost.** One small notice for a shared engine's write that cannot be sent at once.
