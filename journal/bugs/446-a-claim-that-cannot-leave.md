# In an outage, a cut of most nodes stopped the others' writes

**Shown by** cutting two of three nodes from one server while the coordinators had no majority. The third node reached both servers, and 30 of its 64 writes failed until the cut healed.

**Cause.** The mirror proposed to go on without a primary that most nodes missed, and repeated that every 200 ms. So a proposal was always held for the next leader,
and since [106](106-a-late-proposal-to-part.md) a pair writes nothing without a witness while one may yet commit.

**Fix.** Once a write has lacked its witness for 1.5 s, and no such proposal has left, the mirror rests for 1.5 s. The held proposal is dropped, and the pair writes.
From then on the mirror asks for a floor first, which holds nothing up. The fix only makes fewer proposals, so the rules of 106 and 107 stand.

**Not taken.** The mirror could claim only while a majority answers its heartbeats, but those coordinators may be cut from each other.

**Test.** `a_node_writes_on_in_an_outage_while_most_nodes_stay_cut_from_one_server` runs real processes, as the simulator holds no proposal. In the first case the writes now take 2.1 s once.

**Cost.** When the coordinators return, such a takeover may start up to 1.5 s later. One from a failed primary never rests.

Found by: a separate check of the fix.
