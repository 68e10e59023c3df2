# A node's handshakes

**Problem.** With [750 servers](machines-of-0.4.0.md#a-rehearsal-that-collapsed), several one-core nodes fell behind for a moment and never recovered. One made 69,636 connections in 150 s and held about 2,700, where it needs 755.
Its machine stayed full while its neighbours' were at 20%.

**Cause.** To a node that lags, every server is late. It probed each twice every 250 ms, and after 2 s hung up and dialled again. Every limit was for one link or one server.
That machine began about 460 connections a second, so with 2,000 under way hardly any ended within its 2 s. The node then told partners that it found no way to their primaries.
The other nodes' links were resting, so its one vote threw those out. 75270dd7 mends that part.

**Roofline.** 64 handshakes take such a machine 0.14 s.

**Fix** (2e37c91e). A lane has 64 dials and 64 probes under way at most, and begins one that no call waits for only below half of that. The link that has waited longest goes first.
A search that was denied room accuses nobody. Small clusters seldom reach the limit.

| option | verdict |
|---|---|
| A rate of handshakes | Not built. It must suit the slowest machine, and the refused dials of dead servers would use it up. A bound on those under way sets its own pace. |
| A queue in the links, below the rules | Not built. The rules would take the wait for the server's silence, and the simulator would not run it. |
| One bound for dials and probes | Not built. Dials into a cut hang for 2 s, and would keep out the probes that find the way round it. |
| Judge a link against the node's other links | Not built. Open links are served ahead of handshakes, so they can look prompt in the midst of it. |

**Tests.** In the simulator one node uses 200 servers. Delayed by 3 s each way, it has at most 130 handshakes under way and no shard moves. Cut from half of the servers, its longest call takes 2.8 s.

The first test found a second fault. A node that reached nobody had no relay to try, yet its search grew old. So as soon as one server was back, it accused all the others. Since ee39ce06 a search with no relay starts again.

**Cost.** A node with over 64 links makes its first dials in several ticks. A dial can wait 2 s for room behind 64 that hang. A cut from several hundred servers at once may take over 5 s to mend, and was not tried.

On real machines the collapse did not return. That build also had f8641eb3, so the gain of each by itself is not known.
