# A node whose link dropped large packets kept the map changing

**Shown by** dropping large packets on the nodes' side. Shards changed their members although every server was sound.

**Cause.** Each connection of such a node falls silent at its first block, while small messages pass on the others. So it complained of whichever server led, and
[the lead followed its complaints](423-one-node-cut-from-a-server.md).

**Fix.** A complaint of a running partner counts only if the node has echoed a block to this server within a second. The first one waits for that echo.

**Test.** `nodes_whose_own_links_drop_large_packets_change_nothing_in_the_map`. The test of a reader's complaints now echoes too, or it would pass without the rule that it is about.

**Cost.** A complaint counts one round trip later. A node that complains gets two blocks a second from each lane that it tells.

Found by: a fault test with real processes.
