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

## A lasting cut between two partners

**Shown by** case failover/lasting_cut_between_partners.py. With `remirror_after` at 2 s, five shards were still to move 45 s after the cut, and `status` no longer named it.

**Cause.** The map knows only absent servers, and both of these run. The planner favours pairs that share few shards, so it chose this one again and again.

**Fix.** A server's report of its space lists those with which it has had no link for `remirror_after`. It goes on dialling them every 2 s, and any answer ends that.
While two list each other, the leader counts neither as absent, mirrors their shards elsewhere, and gives them none to share. A restarted server lists nobody, so its return is not held up.

**Tests.** The case is at rest 2 s after the tie is broken, its drain ends, and the shares are even 2 s after the cut heals. It holds with `pair` too. `two_servers_that_are_cut_apart_share_no_shard_until_either_says_otherwise` covers the planner.

**What lost,** on paper. A leader that only remembers the failed pair never learns that the cut has healed. Leaving the move pending keeps shrinks and drains from ending.

A later test found that `partners-cut` outlasted the cut if one of the two was drained, as a drained server was not dialled. It now is, which the case shows with `own`.

**Cost.** A field in version 6, and a dial every 2 s for each link that is cut.

**Left.** After a restart of either server, moves between the two are tried for one more `remirror_after`. A link that passes handshakes and no block does not count as cut.
