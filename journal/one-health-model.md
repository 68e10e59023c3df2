# One health model

**The problem.** Nine detectors and some 40 time constants judged a server, and each patch brought another. Two partners see the same trouble between them,
so both proposed, and most of the rules only made the sick one slower to ask. A third party can compare what neither end can.

**The floor.** A silence cannot be told from a pause until it has lasted, so 750 ms is the least for a freeze. A late link is not failed until its lease is out, at 1 s.

**Built** in 8ad96f02. [docs/health.md](../docs/health.md) has the rules.

## Choices

| question | chosen | what lost, and why |
|---|---|---|
| Who probes? | Both ends have the same eight nodes echo a block, and the leader compares by node. | Nodes that report to the leader need a second protocol, and a push that tells them whom to probe. Not built. |
| How do verdicts travel? | As the answer to a report. A calm cluster sends none, and a verdict ends with its dispute. | In the map, each would need a commit, and the map would import from health. Not built. |
| A kill | A link that ends while it is prompt needs no verdict. | The leader would have to wait for the far end's report, which adds to 0.1 s. Not built. |
| The leader's vote | Three probes that one end answers and the other does not, over 500 ms. | By time alone, a pause of the leader would silence whoever is heard second. |
| Prompt | 50 ms. | At 150 ms, one of two links of 250 KB/s was thrown out in the first timing: a block takes 66 ms there and back when its queue is empty. |
| A node's distance | At most 100 ms of its best round trip is excused. | With no cap, a node that first dialled through a full link had a lag of zero, and its one vote decided (timing 9 of 96). |
| An end with no node | It waits 3 s for a silent partner. | At 500 ms it beat a partner that was cut only from the leader, before that one could have the lead moved. The simulator's coordinators are one host, so only a real test showed it. |
| Back-off | Only for lag and slowness. | A probe shows that a freeze or a cut has ended, so waiting longer would only leave one copy. |
| A starved lane (473) | Left open. | Waiting 1.5 s for a lane whose siblings answer passed 473's test, but took a hung lane's failover from 0.7 s to 1.7, which another test forbids. Telling them apart needs the thread's run-queue time. |

**Wrong guesses.** Counting an end's failed partners did not finish a deaf server: after the first verdict it had one left, and a tie. So a server that is out loses its other disputes.
The store counts busy time when a read ends, so a disk with reads of 600 ms looked idle at most ticks, and was never dropped. Saturation now goes by the age of the oldest work.

## Figures

Real processes in namespaces: 4 servers, 3 nodes of 400 calls a second, a debug build, four cases at once on four cores of a very busy host. One run each, at 836aed48. None had an error or a wrong block.

| fault | longest call | calls a second at each node |
|---|--:|--:|
| kill, while another server is cut from the leader | 0.01 s | 395 to 404 |
| freeze | 0.80 s | 380 to 394 |
| deaf | 0.83 s | 384 to 391 |
| drops large packets | 1.17 s | 386 to 389 |
| 1 Mbit/s | 1.34 s | 386 to 393 |
| slow disk | 1.7 s | 388 on average |
| 20% loss | 3.3 s | 370 to 401 |
| 40% loss, six spells | 4.8 s | not taken |

Not measured: a delayed link on real processes, 750 servers, and the cost to a calm cluster. That cost is one block a second each way on every link between partners, and an answer to every heartbeat.

## Left open

**A link has no rate yet** (420, 461). Credit keeps a narrow link's queue short, so it never lags, and its shards run at its rate.
The plan: count a server's messages over all lanes, call its link saturated while every partner's heartbeats queue and its lanes are idle, hold that against its baseline as for a disk, and let nodes' votes name the end.
A lossy link (468) is still near 5 s. Silence has no back-off, so a link that is down every other second made 301 changes to the map in 30 s, with no call over 0.8 s.
Nodes' complaints and the hand-over keep their own time constants.
