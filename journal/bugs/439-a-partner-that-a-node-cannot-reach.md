# `ok-to-stop` relied on a partner that no node reached

**Shown by** cutting one of three servers from the nodes alone. Its partners took the lead and kept it as their mirror, and all calls succeeded.
`ok-to-stop` then approved one of those partners. Once that had stopped, 27 of 64 writes failed at their timeout. No answer was wrong.

**Cause.** The partners knew of the nodes' complaints, and kept the lead from that server. `ok-to-stop` did not ask for them.

**Fix.** A copy does not count while some partner reports that a node misses its server, which lasts 5 s after the last complaint.
`status` shows `node-cut-off` and is not `settled` for exactly as long, even if no shard has changed its primary. So a refusal has a visible cause.

**Not taken.** A stopping server could refuse to hand over to such a partner. It exits after 2 s anyway, and the calls would fail just the same.
A drain also waits under this cut, as [423](423-one-node-cut-from-a-server.md) intends, and the warning says so.

**Test.** `the_partner_of_a_server_that_a_node_cannot_reach_may_not_be_stopped` runs real processes, and fails without the fix.

**Cost.** One node with a bad link holds a rolling restart up until it is mended or stopped.

**Limit.** The servers know only of complaints. A node makes none before its first call for that server, and those of a node that may only read do not count (423).

Found by: a separate check of the core.

## Just after a restart or a short cut

**Shown by** the rolling restart of the manual. A server came back cut from the nodes, `ok-to-stop` approved its partner in the first 2.75 s, and 27 of 64 writes failed.
And after a cut of 2 s, `status --wait` passed but `ok-to-stop` refused for 4.5 s more, which ended the loop. The first fix had brought that in.

**Cause.** Partners did not report complaints of a server that had just returned, as nodes need time to find it. And `status --wait` waits for `healthy`, not for `settled`.

**Fix.** A server also reports the partners that a node complains of now, and `ok-to-stop` relies on none of them. If only complaints stand in its way, it asks again for up to 10 s.

**Not taken.** `status` does not warn of those early complaints, or it would after an ordinary restart. `status --wait` does not wait for `settled`, as `--wait 0` is the health check.

**Test.** `a_rolling_restart_stops_at_a_server_that_returns_out_of_reach_and_goes_on_once_none_misses_it`.

**Cost.** A refusal for a lasting cut takes 10 s. A server's status has one more field on the wire.

**Limit.** A node complains after a second of silence, so a cut that is younger than that is not seen. No check can close that gap, as a cut may as well begin just after the answer.

## Left open

A node that may only read names no server in its complaint, so `ok-to-stop` approves the one server that it reaches. Its calls to the shards that the other leads [fail already](423-one-node-cut-from-a-server.md).
Counting it would let any read-only credential hold up every restart. `nor_may_the_partner_of_one_that_a_read_only_node_cannot_reach` is expected to fail.

Found by: a separate check of the fix.

**Since then,** [the relay](../relay.md) has replaced all moves for a node's sake.
