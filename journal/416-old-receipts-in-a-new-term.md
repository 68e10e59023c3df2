# 416: receipts of programs that are long gone hold a deep writer after a failover (open)

**How it showed.** 200 programs each queued 128 writes to one shard and closed. A primary was killed 12 s later, and another program's longest write took 5.4 to 5.8 s.

**Cause.** A node that closes never confirms its last writes. Since the fix of [401](401-receipts-behind-a-slow-write.md), a new primary takes every receipt for recent for 5 s, and deep writers wait for room.

**Considered, and not built.** Undoing that fix would again end writes as unknown. `Goodbye` could confirm the last writes, which leaves killed programs, or the mirror could age receipts too.

**Test.** `nodes_that_closed_long_ago_do_not_hold_a_deep_writer_after_a_failover` is expected to fail.

Found by: a tester of the clients' fixes.
