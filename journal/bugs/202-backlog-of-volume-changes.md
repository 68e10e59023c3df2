# 202: a backlog of volume changes held up revocations

**How it showed.** After a burst of changes to the volumes, a revoked node wrote on for 17 to 28 s. Any node that may
attach a volume can make such a burst.

**Cause.** The map link's thread synced `map.seen` twice for each update, so later updates waited in its socket. It [held up failovers](405-failover-behind-volume-changes.md) too.

**Fix.** The link merges updates into one slot, and never waits for the disk. Another thread takes the slot, syncs once, and passes it on (`start/map_feed.rs`).

**Test.** `changes_that_come_faster_than_a_server_makes_them_durable_form_no_queue`, which slows the syncs with `strace`.

**What lost.** A channel between the two threads, which would need a bound and would then block the link again.

**Cost.** One more thread in each server.

Found by: the review of 317d1f6.
