# One node was cut from one server

Its calls to that server's shards failed after 30 s. Complaints counted only if they outnumbered the nodes that the server heard.

The mirror now passes any complaint on in its heartbeat, and the primary hands the shard over. Both stay in sync. Nothing is handed to a server that a
node has complained of in the last 5 s, so a link that comes and goes does not move the lead each time. A complaint within 2.75 s of a new link is forgotten
sooner, or every restart would wait for its shards. With real processes the longest call took 1.5 and 2.1 s.

`a_shard_is_led_by_the_server_that_every_node_reaches_and_keeps_its_mirror` fails without the rule.

## Cost

One node that may write can move a shard's lead, which hides the other nodes' frames of it for a moment.

## Left open

The lead stays if two nodes are each cut from another server of the pair, if the node may only read, or while the shard moves. Serving those would
need a server to pass calls on. `two_nodes_that_are_each_cut_from_another_server_of_a_pair_are_both_served` is expected to fail.

Found by: the review of 317d1f6.
