# 4000: a server whose links are reset drops its sound partners, and takes their shards out of reach

**Found by** an independent test at the start of 0.7.0. It is open, and no fix has been tried.

**Breaks** P6, V9, D4, H1 (the sick end is to be put out). One fault, on one host. No wrong answer.

**How it shows.** Four servers, two nodes. A firewall on server 3's host begins to reject port 7400 with TCP resets, both ways (an egress rule
alone does it too). The host still reaches the coordinators. Server 3 makes itself the only copy of 100 to 140 of the 320 shards: those it led, and those it
only *mirrored*. No node or relay can reach it, and the sound partners are now out of sync, so nothing can take over. `status` is `unavailable`
(`not-serving`, `server-down`, `server-waiting`), and calls fail at their timeout for as long as the rule stands: 219 and 324 of 2,400 calls, after 15 s.
With `drop` in place of `reject` the longest call is 0.7 s.

**How often.** 4 of 4 runs. Control: 0 of 1.

**Cause.** `rules/server/src/replication/partner.rs:73` sets `was_reset` whenever a prompt link ends, and `:174` (`has_ended`) takes that for the
partner's death. `health/verdicts.rs:44` then needs no verdict. But a reset proves nothing about which end is sick: here the *cut-off* end gets it first (from its
own kernel, or from a box on the way), and wins the compare-and-swap. Afterwards it is the last copy, so no verdict can undo that.
Any fault that resets a host's connections just before the host is cut off or dies has the same window (a firewall reload, a proxy or tunnel that restarts).

**Idea.** Skip the verdict only if a node or the leader agrees: the leader can refuse a proposal that drops a server which it has just heard, unless nodes vote for the proposer.
A killed process has lost its link to the leader too, so T2 would stay.

**Test.** tests/cases/failover/a_server_whose_links_are_reset_takes_the_shards.py, which is expected to fail.
