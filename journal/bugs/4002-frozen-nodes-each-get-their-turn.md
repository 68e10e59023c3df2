# 4002: every frozen node in a hot block's line gets its turn, so others wait 100 ms for each

**Found by** an independent test at the start of 0.7.0.

**Breaks** U4 ("holds the block's other writers for 100 ms to 1 s, plus a lease if frozen"), L4 and failures.md ("A node freezes or is cut off: ... 1.25 s"). No wrong answer.

**How it shows.** One host runs many nodes, as a pool of worker processes does, and they `update` one counter. That host freezes (a cut or a power loss closes no connection either).
A node elsewhere then waits for its update: **1.7 s with 20 frozen nodes, 7.5 s with 80 or 100** (about 75 were in line). Before the freeze an update took 0.05 s.
By the code, plain writes of the block wait in the same line, 300 nodes would make calls fail at the default timeout, and nodes whose function ran a second time cost up to 1 s each.

**How often.** 3 of 3 with 80 or 100 nodes. Control (the same number of threads in one node): no wait.

**Cause.** `rules/server/src/primary/writes/turns.rs:135` (`serve_line`) and `:149` (`give_turn`) give the turn to the next waiter whether or not its node still speaks, and `:107` (`expire_turns`) then waits
out that waiter's whole patience. So the waits add up, one node after the other, while leases and challenges of dead nodes run out side by side. A node with a request in flight renews every 150 ms,
so the primary knows within a second that all of them are silent (`Nodes::last_heard_on`).

**Fix.** A waiter whose connection has been silent for 500 ms is answered `Busy` in place of getting the turn. The primary's own stalls do not count.

**Tests.** `nodes_that_freeze_together_in_line_do_not_each_get_a_turn` had a wait of 3.2 s behind 40 nodes without the fix, and has one under 1 s with it. The script is failover/frozen_nodes_each_get_their_turn.py.

**Cost.** A live node that pauses for that long, just as its turn comes, goes to the end of the line.
