# A stalled drain gave no cause

**Shown by** a lone node that was cut from a server, and from the newcomer that was to replace its partner. The drain of that partner stalled, as it must, and no call failed.
But `node-cut-off` vanished from `status`, which said only `moving`. The second fix for [443](443-a-cut-stalls-a-drain.md) brought it in.

**Cause.** The leaver made the copy, so the server that the node complained of was no longer its partner. The newcomer got no lead, as no node had found it. And no node complained of it, as none had needed it.

**Fix.** A primary also counts a partner as out of reach if a move waits for that one to lead, it has been linked for 2.75 s, and no node has found it.
The case then showed the warning. `a_drain_that_waits_for_a_newcomer_that_no_node_has_found_says_so` shows it.

**Cost.** `ok-to-stop` refuses the leaver for that time, as the node would have no server without it. A node that has just started may cause the warning for a moment, during such a move.

Found by: a tester of the fix for 443.
