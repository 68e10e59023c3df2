# One node was cut from one server

Its calls to that server's shards failed after 30 s. Complaints counted only if they outnumbered the nodes that the server heard.

The mirror now passes any complaint on in its heartbeat, and the primary hands the shard over. Both stay in sync. Nothing is handed to a server that a
node has complained of in the last 5 s, so a link that comes and goes does not move the lead each time. A complaint within 2.75 s of a new link is forgotten
sooner, or every restart would wait for its shards. With real processes the longest call took 1.5 and 2.1 s.

`a_shard_is_led_by_the_server_that_every_node_reaches_and_keeps_its_mirror` fails without the rule.

## Cost

One node that may write can move a shard's lead, which hides the other nodes' frames of it for a moment.

## While the shard moves

Only a shard's first server can make a move, so it kept the lead. Now it hands over all the same, and the move waits until every node has reached it for 5 s.
`a_node_that_is_cut_from_the_primary_of_a_moving_shard_is_served_and_the_move_ends_later` shows it. The cost is that one node's cut [can hold up a drain](443-a-cut-stalls-a-drain.md).

Shards that stayed with their second server left `settled` false with no warning. `status` now warns with `node-cut-off`, which
`status_says_why_shards_stay_away_from_a_server_that_a_node_cannot_reach` shows.

## Left open

If two nodes are each cut from another server of the pair, no primary is in reach of both. `two_nodes_that_are_each_cut_from_another_server_of_a_pair_are_both_served` is expected to fail.
A node that may only read is not heard either. These options lost, on paper.

| option | why it lost |
|---|---|
| The mirror passes calls on | Sessions, recalls and the fence all rest on a node's own connection with the primary, so each would need a new proof. |
| The two servers lead in turns | Every node would lose its frames of the shard every few seconds, for as long as the cuts last. |
| A reader's complaint moves the lead | A read-only credential could then empty the caches of volumes that it may not even read. |

Found by: the review of 317d1f6.

**Since then,** [the relay](../relay.md) has replaced all moves for a node's sake.
