# One node's cut stalls a drain, and `status` blamed healthy servers

**Shown by** four servers. One node was cut from server 3, and server 2 was drained. The drain ended only 5 s after the link was mended.
Until then `status` counted one or two healthy servers as waiting, and pointed to `declare-lost`. No call failed. The fix for [423](423-one-node-cut-from-a-server.md) brought it in.

**Cause.** Only a shard's first server makes a move, and it does not lead while a node misses it. The newcomer waited for that one shard, which `status` gave as the state of its whole server.

**Fix.** A move that waits for the first server to lead no longer counts for the newcomer's state. The case then showed four servers up, with only `node-cut-off`, which says that moves wait, and `moving`.
`a_server_is_up_while_a_move_to_it_waits_for_the_shards_first_server_to_lead` shows it. It costs nothing.

**Second fix.** The drained server, which leads, now resyncs the newcomer itself and puts it in the mirror's place, by the same rule as any move. The server that the node misses becomes the newcomer in exchange.
That is an ordinary move again, to the same two servers: its first server takes the lead, and resyncs one that lacks only the last writes. So the planner is unchanged, and no earlier build made such a proposal.
The leaver starts only while a node complains of its partner, and once the newcomer has been linked for 2.75 s with no complaint.

The first case then drained in 4 s with the link still cut, and the cut node's longest call took 1.2 s. `a_shard_moves_while_a_node_is_cut_from_the_server_that_keeps_it` and
`a_crash_of_any_of_the_three_during_a_move_that_the_leaver_makes_converges` show it.

**Cost.** One more resync and one more change of the map for each such shard. A leaver that leads keeps a link with the newcomer. Moves that only even out the load still wait for the cut.
The leaver hears complaints of the newcomer only if they share another shard. So if a second node is cut from the newcomer, the drain can end in the [open case of 423](423-one-node-cut-from-a-server.md#left-open), as it did in the simulator.

**What failed.** The first form changed how a stored proposal of that kind replays, which was refused before. No honest server made one, but two tests of old logs failed.
Proposals now have a new kind of log entry, and the old kinds keep their rule.

**Left open.** If the leaver and the newcomer share a failure domain, as they always do with two domains, they may not be a pair even for a moment, and the drain still waits.
`a_shard_moves_within_a_domain_while_a_node_is_cut_from_the_server_that_keeps_it` is expected to fail. These options lost, on paper.

| option | why it lost |
|---|---|
| The first server leads during a move, as it did before | The node's calls would wait for the whole copy, and fail after 30 s. A drain that waits fails no call, and both copies stay in sync. |
| It leads in short turns | Every node would lose its frames of the shard at each turn, and the cut node would wait for seconds each time. |
| The leaver puts the newcomer in its own place | It would have to hand the lead to a server that is not yet in sync in the map, which needs a new proof. |
| The two are a pair for a moment all the same | Losing that domain then would lose writes. |

Found by: a separate check of the fix.

**Since then,** [the relay](../relay.md) has replaced all moves for a node's sake.
