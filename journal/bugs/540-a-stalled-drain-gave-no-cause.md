# A stalled drain gave no cause

**Shown by** a lone node that was cut from a server, and had never reached the newcomer that was to replace its partner. The drain of that partner stalled, as it must, and no call failed.
But `node-cut-off` vanished from `status`, which said only `moving`. The second fix for [443](443-a-cut-stalls-a-drain.md) brought it in.

**Cause.** The leaver made the copy, so the server that the node complained of was no longer its partner. The newcomer got no lead, as no node had found it. And no node complained of it, as none had needed it.

**Fix.** A primary also counts a partner as out of reach if a move waits for that one to lead, it has been linked for 2.75 s, and no node has found it.
The case then showed the warning. `a_drain_that_waits_for_a_newcomer_that_no_node_has_found_says_so` shows it.

**Cost.** `ok-to-stop` refuses the leaver for that time, as the node would have no server without it. A node that has just started may cause the warning for a moment, during such a move.

**Limit (541, part of [423](423-one-node-cut-from-a-server.md)).** If the cut comes after the node has connected to the newcomer, that still lists it, and counts as found. The drain ends,
`status` is healthy, and the node's calls fail, as it reaches neither server. No write is lost. It is not fixed: a fix needs fresh word that each node reaches the newcomer,
which changes when every move may end. `tests/cases/failover/drain_beside_a_late_cut.py` is expected to fail. The same steps failed no call in the simulator.

Found by: a separate check of the fix for 443, and 541 by a separate check of this one.
