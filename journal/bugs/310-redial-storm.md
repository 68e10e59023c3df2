# 310: a restarted server that 500 nodes dialled never rejoined

[A crowd of nodes](../a-crowd-of-nodes.md) has the real cause and its fix. These are the attempts before that.

**How it showed.** Three servers with 8 lanes each shared one core. One was restarted, and the cluster was not whole after 40 s.

**Cause.** The server accepted 16 connections for every 4 steps of a handshake. Once 512 waited, each displaced the oldest, which
had had one of its two steps at most. The refused nodes dialled again at once.

**Fix.** A handshake that has begun is passed over when one must give way, unless such are the majority. And a full server accepts one
connection in a round, so a crowd waits in the kernel's queue. If one address holds most places, it accepts at full speed.

**Test.** `handshakes_finish_while_a_crowd_dials_faster_than_they_are_served` models the rounds: 20 of a possible 800 finish without the first
part. `a_crowd_is_told_from_one_hosts_flood` covers only the second part's condition. On real processes, in one run each on a busy
machine, the cluster was whole after 11 s, and after 18 s when all three servers were restarted.

**What failed.** The first part alone took 19 s for one server, and over 40 s for three. Accepting nothing while any handshake waits was
rejected on reading: callers that send a byte at a time could keep the door shut.

**Cost.** A flood from several hosts is turned away more slowly, so it fills the kernel's queue sooner. Nodes back off no more than before.

**Tried against it.** With all 500 nodes at one address, the cluster was whole after 11 s, and after 21 s when all three servers were restarted.
3,000 stalled hellos a second, from 3 or 600 addresses, kept out neither a restarted partner, a node nor `status`. With the cluster on one
core and hellos from 3 or 30 addresses as fast as two cores sent them, the flooded server still rejoined and no write failed. But the cost
showed: a new node's slowest write took 0.7 to 1.0 s, against 0.3 to 0.4 s at 317d1f6, and the last `status` said "unavailable" in 2 runs of 4, against none.

**Still open** on a core that the connections alone nearly fill. A later check ran the first case again, and the server had not rejoined after 40 s. It is a livelock.
The thread that accepts got 4 to 7% of the core, and the kernel's queue stayed at about 4,096 dials, of which two thirds or more had already been given up. It drained under 1,100 a second in most samples, so
each dial had waited out its 2 s, and the server's descriptors stayed at about 705. It was whole 5.3 s after the nodes were frozen. With 100 nodes, or four cores, it rejoins in 3 s or less.
`a_node_backs_off_from_a_server_that_welcomes_nobody` is expected to fail.

**Tried for that, and not kept.** A node dialled a server's failed lanes one at a time, until a welcome came promptly. The kernel's queue fell to 223 or less, and dials to about 270 a second.
But that was still all that the thread could take, and the cluster was not whole after 40 s in either of two runs. A longer back-off was not built: a node cannot tell a crowded server
from a cut or a frozen one, so it would be slower to find every server again, and its complaints would last as long.

Found by: the review of 317d1f6.

**Since then.** After a dial that fails slowly, a node rests for a random time of up to 30 s, if the server is in sync for none of that link's shards. No call waits for such a server.
The simulator's test passes. On real processes this is unproven: in two runs on a busy host, the cluster did not settle under its 500 nodes even before the restart.

**Tried beside the relay, and not kept.** One run each, in a debug build on a busy host, with the 500 nodes on two cores. In none was the cluster whole 30 s after the nodes had started, so the restart was never reached.

| change | dials by then | CPU seconds of the fronts, and of the lanes |
|---|--:|--:|
| none | 180,000 | 20, 53 |
| The front serves begun handshakes first, and drops a dial that was given up before any TLS | 140,000 | 8, 31 |
| That, and nodes keep a silent link for 16 s, rest and probe only as calls need, and get in touch with one server at a time | 94,000 | 9, 39 |

The nodes were short of CPU themselves, at a load of 700, so these runs do not tell the changes apart. The lanes took most of the core in each. It needs a host with idle cores for the nodes.
Probes through relays are further dials in such a storm. A node sends none through a server that is silent for it too.

**After [909's fix](909-a-review-for-every-shard.md)** the case still fails, in an optimized build too. The servers' core now has time to spare, and the nodes' three are full.
The profile of the nodes is led by their ticks over links that are down, and not by TLS. Each server keeps about 512 connections in their handshakes, so the nodes seem too slow to end them.

**Tried for that, and not kept.** A node looked at an idle link that is down only in that lane's turn. After 40 s the emptiest server had 1,442 files open, and 633 with `poll` off, against 639 without it. It needs 4,000.
