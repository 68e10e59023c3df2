# 4380: a node on a cut-off server's host vouches for its resets

**Open.** It is a rest of 4000, and gives no wrong answer.

**Found by** an independent review of the fix of 4000.

**How it shows.** A firewall on one server's host resets its links, but lets loopback through, and a node runs on that host. The server takes 20 to 40 shards alone. Other hosts' calls fail (59 to 147 of 2,419) for as long as the rule stays. With no node there, none fails.

**Cause.** Any node's echo vouches for all resets (`health/resets.rs`), even one from the same side of the firewall.

**Why it is open.** No fix was built. These were weighed by reading:

- To count no echo from this host needs the peer's address in the lane's rules, and misses any other node behind the firewall.
- To count none while other nodes' links have just ended, or to ask for most of the nodes, delays an ordinary failover. A host that dies takes its nodes with it, and those may be most or all of the others.

**Test.** failover/a_node_on_the_cut_off_host_vouches_for_its_resets.py is expected to fail.
