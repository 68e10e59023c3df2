# A server's link was narrow, lossy or delayed

## How it showed

At 1 Mbit/s, calls on healthy nodes waited 30 s and failed. With 600 ms each way they took 9 to 18 s.

## Cause

Only silence counted as failure. A lease needs a round trip under 1.02 s, so a link could speak and give no lease. And both ends saw the same, so either could win.

## Fix

Each heartbeat names the last one that arrived, which gives both ends the round trip with no more messages. While a link is missed or slow, a lane sends a
block to one node after another, which sends it back.

| its echoes | a server |
|---|---|
| two of the last three within 25 ms | gives up a partner that is too late for a lease, and invites it to no resync for 5 s |
| slower | blames nobody for lateness, and waits 500 ms longer for a silent partner, or 2 s if that was slow before |
| none | waits 2 s longer for a silent partner |

So where every link is slow, lateness throws nobody out. The longer wait is no veto, since a node can withhold echoes. Nodes with limited credentials are tried last.

| option | why it lost |
|---|---|
| A third server as the judge | Two servers have none. |
| The coordinators | They often share the sick host, and get only small messages. |
| Small probes | They pass a narrow link, and one that [drops large packets](426-a-link-that-drops-large-packets.md). |
| Failing a link by its bandwidth | An echo also measures the load on two hosts, so a busy server would be thrown out while it still had a lease. |

An echo counts for one second. At three, those of an earlier fault let a sick server pass for prompt (seed 4432).

## Tests

The simulator's `bad_links`, which switch each guard off. Its plan of single faults now draws a link of 8 KB/s, one with 600 ms each way and one that drops
large packets, and lets the leader fail with every fault but that one and a stalled disk. With real processes in a debug build, on an overloaded host, the longest call of each run was:

| fault | seconds |
|---|--:|
| one of four servers at 1 Mbit/s | 1.7, 3.2 |
| one of two at 1 Mbit/s | 1.1 |
| the same, with two of the three coordinators behind that link | 3.4 |
| 20% loss, at one of four | 2.5, 4.3 |
| the same, at one of two | 4.2 |
| 300 and 600 ms each way | 1.2 and 1.0 |
| 50 Mbit/s, with 3,072 calls in flight | 5.6 |

Three guards' tests were saved by the new waits or by a hand-over, and now run with those switched off too.

## Cost

A server whose own link is saturated is thrown out, and its shards have one copy while that lasts. It is tried again every 5 s, which stalls their writes for about a second.
A congested link between two servers that both reach their nodes promptly costs one of them its place, as a cut does. Where nodes are over 25 ms away, a silent
server fails over 500 ms later, and a slow one not at all. A lane in doubt sends 80 KB a second at most. Heartbeats have three more fields, and `Echo` is new.

With all four links at 2 Mbit/s and far more load than they carry, two runs had 4 and 24 changes of the map, against 75 before. But calls took longer: 1 and 5 failed after 30 s, where the
longest had taken 16 s. The shards now keep both copies on those links, and echoes take a share too.

## Left open

A link that is too narrow for its load, and still carries heartbeats within a lease, is not failed. Calls queue at it.
`calls_do_not_queue_at_a_link_that_is_too_narrow_for_them_but_not_for_a_lease` shows it, and is expected to fail. At 200 KB/s, 2 of 2,000 seeds had a call over 5 s.

Three more cases each have an expected failure in `bad_links`. The times are the longest calls on healthy nodes, with four real servers on an overloaded host.

| case | cause | seconds |
|---|---|--:|
| Nodes on the sick server's host | Their slow echoes make the healthy partner doubt its own link. | 3.9 to 26.6 |
| Nodes 30 ms away | No echo is prompt, so nobody is blamed. | 7.3 to 30 |
| Every link narrow | See the cost above. | 29.4 to 30 |

The simulator has no shared hosts. It delays four of five nodes by 300 ms instead, as three were not enough. No fix was tried. Leaving out the nodes at a server's
address leaves none where every node shares a host with one. A longer limit for echoes lets a server behind a narrow link pass for prompt, and so win.

The plan leaves out two more things that broke the 5 s in those seeds. A disk that takes most of a second for each record cost up to 6.3 s in four of them.
And an election can put off the write that shows a disk to hang, which cost 5.0 and 5.1 s in 6,000 seeds. With a link that drops large packets it cost 5.7 s in one of 20,000,
where the sick server was also let in again at once.

Found by: the review of 317d1f6.
