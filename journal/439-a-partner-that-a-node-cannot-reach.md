# `ok-to-stop` relied on a partner that no node reached

**Shown by** cutting one of three servers from the nodes alone. Its partners took the lead and kept it as their mirror, and all calls succeeded.
`ok-to-stop` then approved one of those partners. Once that had stopped, 27 of 64 writes failed at their timeout. No answer was wrong.

**Cause.** The partners knew of the nodes' complaints, and kept the lead from that server. `ok-to-stop` did not ask for them.

**Fix.** A copy does not count while some partner reports that a node misses its server, which lasts 5 s after the last complaint.
`status` shows `node-cut-off` and is not `settled` for exactly as long, even if no shard has changed its primary. So a refusal has a visible cause, and `status --wait` outlasts it.

**Not taken.** A stopping server could refuse to hand over to such a partner. It exits after 2 s anyway, and the calls would fail just the same.
A drain also waits under this cut, as [423](423-one-node-cut-from-a-server.md) intends, and the warning says so.

**Test.** `the_partner_of_a_server_that_a_node_cannot_reach_may_not_be_stopped` runs real processes, and fails without the fix.

**Cost.** One node with a bad link holds a rolling restart up until it is mended or stopped.

**Limit.** The servers know only of complaints. A node makes none before its first call for that server, and those of a node that may only read do not count (423).

Found by: a tester of the core.
