# 1113: an attached node got grants of unwritten blocks without end

**Found by** a test of [852's fix](852-grants-in-many-shards.md). 0.4.0 has it too.

**How it showed.** It had each block warmed, unasked, and then read it. It got 725,632 grants where 32,768 are allowed.

**Cause.** An engine keeps what it reads, so the allowance passed any block in storage RAM, lest there be two copies. A node can put unwritten blocks there.

**Fix.** Only written blocks pass. If an engine is refused an unwritten one, RAM drops its copy. Ignoring an unasked `Warm` was not built, as an eviction gets a block there too.

**Test.** `tests/cases/run 1113`.

**Cost.** None.
