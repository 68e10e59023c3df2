# 202 and 405: a backlog of volume changes held up revocations and failovers

**How it showed.** After a burst of changes to the volumes, a revoked node wrote on for 17 to 28 s, and a failover took 24 to 27 s. Any node that may
attach a volume can make such a burst.

**Cause.** The map link's thread synced `map.seen` twice for each update, so later updates waited in its socket. A mirror also acknowledged nothing until the
latest mark of its primary was durable, and a run of marks starved it.

**Fix.** The link merges updates into one slot, and never waits for the disk. Another thread takes the slot, syncs once, and passes it on (`start/map_feed.rs`).
A durable write waits only for the marks that came before it (`lane/marks.rs`).

**Tests.** `a_write_waits_for_the_marks_before_it_and_for_no_later_one`, and `changes_that_come_faster_than_a_server_makes_them_durable_form_no_queue`, which slows the syncs with `strace`.

**What lost.** A channel between the two threads, which would need a bound and would then block the link again.

**Cost.** One more thread in each server. A failover can still wait for the syncs of two merged updates.
