# 2314: one write that waited for old bytes stopped its node's other writes

**Found by** a test of 0.6.0's snapshots, with one rotten block and one server down.

**How it showed.** That block's write waited, as the manual says. After about 1,000 more writes in its shard, all of the node's others waited until it timed out.

**Cause.** A write that is turned away twice keeps its number, so that it becomes the oldest, which always has room for its receipt. But this one waited for something else,
and no later receipt could be freed.

**Fix.** A write that is turned away gives its number up whenever 256 later ones have ended. That needs no new reply, so it works with older servers, and for any cause of the wait.

**Tests.** `the_nodes_other_writes_go_on_meanwhile` had a wait of 29 s without the fix. The script is snapshots/a_write_that_waits_for_old_bytes_stops_its_nodes_others.py.

**Left.** If a connection ends while that very write is on its way, it may have been ordered. `Busy` does not say that it was not, so it must keep its number, and the others wait as before.
That takes a new reply, which was not built. `so_they_do_if_an_attempt_at_it_has_had_no_answer` is expected to fail.
