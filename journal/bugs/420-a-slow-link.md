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

## Second fix: nodes that are slow themselves

The healthy server took slow echoes for its own fault, so nobody was blamed. The times are the longest calls on healthy nodes, with four real servers on an overloaded host, from one run each after the fix.

| case | change | before | after |
|---|---|--:|--:|
| Nodes 30 ms away, 1 Mbit/s | An echo carries its node's quickest round trip to any server. Up to 100 ms of that is allowed for. | 7.3, 10.5 | 2.4 |
| Nodes 30 ms away, 600 ms each way | The same. Heartbeats also carry the quickest echo of the last 3 s: one within 25 ms outweighs a partner's over 500 ms. | 25.3, 30 | 1.3 |
| Two nodes on the sick host, 1 Mbit/s | Their late answers to probes no longer stop a server that hears a third one well. | 24.6, 26.6 | 3.4 |

A probe goes ahead of each echo. Of an echo under 50 ms, only the time after that probe's answer is compared, so a route that has grown is told from a link of 4 Mbit/s.
A partner that was blamed gets no resync for as long as it stays too late.

| what failed | runs with two equally narrow links in which one server was thrown out |
|---|--:|
| Blaming a partner whose quickest echo takes four times as long | 33 of 72 |
| Limits of 40 and 500 ms, with no probe ahead, and before [436](436-a-late-echo.md) was fixed | 3 of 144 |
| The fix, at 1 to 8 Mbit/s | 0 of 240 |

The tests are the two that begin `a_slow_server_leaves_although`, `a_server_with_a_narrow_link_leaves_although_the_nodes_are_30_ms_away` and
`two_servers_whose_links_are_equally_narrow_blame_nobody_for_lateness`. The simulator has no shared hosts, so the third row has only that run.

A node also tells a server when calls have waited 2 s for room in its window, and `status` then warns with `calls-queue`. `status_names_a_server_whose_link_is_too_narrow_for_its_calls` shows it.
It costs a field in heartbeats, one in `Echo`, and the message `Queued`.

## Left open

**A link that is too narrow for its load**, and still carries heartbeats within a lease, is not failed. Every write crosses it whichever server leads, so only dropping the server would help.
But the same queue forms at a sound link when a burst meets one server, and load alone must throw nobody out. Telling the two apart would take filling the partner's link with trial traffic, at the cost of its calls.
`calls_do_not_queue_at_a_link_that_is_too_narrow_for_them_but_not_for_a_lease` is expected to fail: its 16 MB need 8 s at 2 MB/s. At 200 KB/s, 2 of 2,000 seeds had a call over 5 s.

**Where every link is narrow**, both copies of each write must cross them, and the only way to send less is to drop a mirror that is as good as its partner.
`calls_do_not_queue_when_every_servers_link_is_narrow` is expected to fail.
A queue there can also hold heartbeats up for 2.75 s, and a server is then thrown out for silence: 7 of 720 timings at 2 Mbit/s, none of them among the 24 that were tested.
A map entry that lost one field made it 2 of 240, and one of the 24. `nor_is_either_thrown_out_for_silence` has the old test's assertion, and is expected to fail.
The test of lateness now has 96 timings, and passes up to four failovers if each comes at the same moment with lateness switched off.

**With two servers and nodes on the sick one's host**, each server has nodes that are quick for it and slow for the other, and no third is there to ask. This was reasoned, not run.

The plan leaves out two more things that broke the 5 s in those seeds. A disk that takes most of a second for each record cost up to 6.3 s in four of them.
And an election can put off the write that shows a disk to hang, which cost 5.0 and 5.1 s in 6,000 seeds. With a link that drops large packets it cost 5.7 s in one of 20,000,
where the sick server was also let in again at once.

Found by: the review of 317d1f6.
