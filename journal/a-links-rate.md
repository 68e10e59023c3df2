# A link's rate

**The problem** (420, 461). Credit and the nodes' windows keep a narrow link's queue short. So it never lags, its shards run at its rate, and the calls wait in the nodes.
One server of four at 50 Mbit/s, under three nodes with 1,024 calls open each, held calls for 15.4 s. A full link of 1 Gbit/s looks the same, but that is load, and must cost nobody its shards.

[docs/health.md](../docs/health.md#links) has the rule. It needs three facts: the queue is in the network, it is at this end, and the other end would do better.

| question | tried | result |
|---|---|---|
| Is there a queue? | every heartbeat for 1.5 s is 25 ms late | A node's window makes a sawtooth of 5 to 60 ms, so it never held. |
| | **their average is 5 ms late** | It only starts the echoes, so it may be wrong. |
| Is it the network's? | the far lanes' ticks are all on time | Never true on a host with other work. The case took 17.5 s. |
| | **the queue is four times the lanes' own wait** | |
| Whose end? | one echo | Too much luck on a busy host. Not run. |
| | the best of six at both ends | The near end's best was from before both links narrowed, and one of two equal links was thrown out. |
| | **the best of six at the far end, and the last at the near end, which must be prompt** | Without "prompt", a rate of 11 against 30 blocks a second decided between equal links. |
| Would the other do better? | the best rate that either has had, as for a disk | A cluster that was idle has none. And if all links narrow, the busiest server goes. Not built. |
| | what the near end is sending | That counts what it has only queued. |
| | an echo, less the node's distance | A node that dialled through a queue shows any width. |
| | **the quickest whole echo of the last 1.5 s** | A true lower bound, but for a shaper's burst. A distant or loaded node shows little, so the link then stays. |
| Is it worth a copy? | always | A link of 500 KB/s under a light load was dropped, and never resynced. |
| | a node has a line for credit | Writes of one block wait elsewhere. |
| | a call has been open for 250 ms | Contended blocks do that on such a link. |
| | **for 1.5 s** | |

**All partners.** At first each had to make its own case. On real processes some did not, and calls waited 15 s in one run of two. So a server that is out loses its other disputes, as for a link that has failed.

**Taking it back.** A resync of few blocks ended before its link showed anything, and a newcomer that trails slows the writers until it looks quick enough.
So a server that was out follows for 1.5 s before it is proposed, and is dropped at the first queue that its partner's traffic outruns. It needs no verdict then, and it returns when the load falls or the link mends.
At first that held for every server that had been out, and even while it still was. One late heartbeat in five seconds then kept it out, which a busy host did for a minute.
Then it held only after a verdict of narrowness. But such a link can be put out for its delay first, as it was in 8 of 20 seeds of `a_server_that_was_dropped_for_its_narrow_link_holds_up_no_more_writes`, and its resync then held writers up again.
So it now also holds for any server that was out, while a line of writes is refused for its trail. That test then passed in 39 seeds of 40. Asking whether the link's own buffer is full changed nothing, as the trail's limit comes first. The trail alone, or with any one refusal, kept a server out for a hiccup in 2 seeds of 40.

In the other, seed 19, the rule acts too, but a write takes 312 ms for a limit of 300. The resync filled the link just after a heartbeat had passed, and the next took 266 ms. A lane sees the queue only by that answer, and dropped the server at the tick after it.
Going by the age of an unanswered heartbeat would gain up to 200 ms. It was not built: only the answer says that the server's own lanes are not the cause, so a pause would again keep a sound server out.

An independent test tried it on real processes, with two servers and 600 calls a second, half of them writes. One server was put out for its lag, after a loss of packets or a freeze, and then had 4 Mbit/s for 25 s.
It stayed out, and each attempt to take it back held calls for up to 0.5 s. Once the link was mended, the cluster was healthy at our first look, 10 s later. Both histories were linearizable and both audits clean. So were those of three runs whose cores were too crowded for their times to count.

**Result.** In that case the longest call took 1.9, 2.0 and 2.1 s, with a debug build on eight cores of a busy host.

**Cost.** Two additions for a frame, and a few bytes in a heartbeat.

**Left.** A link that is down every other second still has no back-off. It costs changes of the map, and no call over 0.8 s.

**A false alarm.** The case once reported a wrong block, and then four in twelve runs with fewer blocks. In all four histories its last node had inherited the load's share of writes and the first node's name, and so wrote one value a second time.

## Short of CPU as well

Four servers and three nodes, each 1,024 calls deep on 4,096 blocks, shared two busy cores. A link of 50 Mbit/s was put out after 2 s, but taken back 7 s later and kept for 23 s, and calls took up to 7.7 s.
Even without it they took 2 s. We infer that no echo was prompt enough to speak against it. On three cores the longest call took 4.9 and 6.2 s.
