# 908: a server that nobody can dial keeps shards at one copy

**Found by** the test of failovers: case failover/unreachable_server_stops_healing.py.

**Shown by** five servers, one of them behind a firewall. Another died, and its shards kept one copy long after `remirror_after`, though three servers had room.

**Cause.** The primaries reported the server absent, and it said at once that it was back. As the emptiest, it was given the moves again, also those of shards with one copy.

**Fix.** The planner counts a server as proven while it has some shard in sync. A shard with one copy goes to another only if no proven one fits.
Once under way to a proven server, such a move is not turned for the sake of shares, and that of a drain is turned only to another proven one.

**Tests.** `no_shard_with_one_copy_waits_for_a_server_that_has_yet_to_take_any` and `nor_does_a_drain_go_back_to_one` fail without the fix.
With `remirror_after` at 20 s, both forms of the case have two copies of all shards after 34 and 36 s.

**What lost,** on paper. Letting a server return only once a partner has reached it needs links that no shard calls for.

**Cost.** If a server is added while shards have one copy, some of them are copied twice: first to the old servers, and then for its share.

**Left.** Shards with two copies are still offered to such a server once in each `remirror_after`, so `status` shows them as moving.
