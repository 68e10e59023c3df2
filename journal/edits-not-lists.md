# Edits, not lists

**Problem.** Three things that the leader sends grew with the cluster. The first figure is measured at 0.5.0, and the others are worked out for 750 servers and 250 nodes.

| change | what was sent | cost |
|---|---|---|
| a volume or a server | its whole list, to every server and node | 1.2 kB a node for the 52nd volume, and 20 MB in all for one server's standing |
| a move | the entry, to every server | 750 entries for each step of each shard |
| a floor's rise by 256 | the entry, to every node, after a scan of all shards for each | 100 MB/s at 1,400 writes a second and server |

## Lists

Both ends of a link keep the lists that it last carried. The leader leaves out what is the same, and the link makes the list whole again before its owner sees it.
So servers and nodes still take whole lists in any order, from coordinators and partners alike, and none of their rules changed. The leader's links share one copy.

| bytes of the update that makes a volume, on a real link | the 1st | the 100th |
|---|--:|--:|
| as an edit | 58 | **58** |
| in version 6 | | 1,439 |

| what lost, on reading | why |
|---|---|
| Edits in `MapUpdate` | Every receiver would have to cope with gaps, and lanes that fall behind add updates up. |
| When each volume last changed, in the ledger | That is a stored format, and deleted volumes would need tombstones. |
| A ring of the last edits | A link that lags past it gets whole lists, just when the leader is busiest. |

**Cost.** The leader still copies and compares the list for each link, so its time for a change grows with the list. A link that was away during a change gets the whole list once.

## Moves

The ledger knew when a shard's servers last changed, and not who they had been. Now each process also remembers the entry before the last move that it saw.
A watcher that has missed just that move hears of it only if one of the two entries names it. After two moves, or a restart, everybody hears, as before.

Keeping a set of each server's shards on its link was simpler. But a server may hear from a partner that it is a newcomer, and the move may be called off before its link has said either.

## Floors

A node needs a floor for one thing: a retry names a version from before its first attempt, and its outcome is unknown if receipts past that [have been forgotten](bugs/402-receipts-and-an-idle-node.md).
A shard forgets only beyond 5,120 writers or 30,720 receipts, or when a write is undone. Most never do, so nearly all those entries were of no use.

Now a primary tells its nodes when it has forgotten past what it last told, and every 1,024 writes once its table is half full. It also answers a node that connects.
It uses `Entries`, which every library takes, so there is no new message. The leader still pushes floors to a library of version 6, and to all until version 7 is finalized.

**Cost.** A shard with over 2,560 writers sends each connected node an entry for every 1,024 writes. A write that is sent with a new connection's first packet names the floor that its node knew before.
If that is 5,120 writers old, and this very attempt is cut off, its outcome is unknown. That holds for a node that was cut off from the coordinators too.

**Tests.** `a_volume_costs_a_link_the_same_among_many_unless_its_library_is_older`, `a_move_reaches_only_its_own_servers_unless_those_are_unknown`,
`only_an_older_idle_node_hears_of_a_floor_that_has_risen_far`, and the simulator's `an_idle_nodes_write_survives_a_failover_after_its_shard_has_forgotten_receipts`.

**An independent test** made and deleted volumes under writes, through 19 restarts of the two coordinators that were left. No call failed, and no answer was wrong.
The floors, the moves and the sockets' loans were only read, and that showed no way in.
