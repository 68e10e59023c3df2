# Verdicts before a link has failed

**The problem.** Every verdict waited for a link between partners to fail: 750 ms of silence, or an answer a lease late. So a frozen server held calls for 0.8 s.
A distant or lossy one held them for as long as its heartbeats just got through ([468](bugs/468-a-lossy-link.md), [1112](bugs/1112-the-leaders-host-becomes-distant.md)). And at the peak, other shards' hits had a p99 of 24 ms during a freeze.

**The floor.** A silence cannot be told from a pause until it has outlasted that. A pause of 150 ms must cost nothing, and a heartbeat is 100 ms old at most, so 250 ms is the least.

Judging sooner is easy. The work was to keep load and a crowded host from looking the same. [docs/health.md](../docs/health.md#links) has the rules.

## Other shards' hits

We dumped every hit on another server's shard, with when it was due, sent and answered. That was 12 nodes and 36 servers on 32 quiet cores of an EPYC, in a `quick` build, at 324,000 reads a second, which is 60% of flat out.
The fault came early in 3 s. The variants took turns in one build, with a switch. Cells are three runs.

| | longest read, ms | longest write, ms | other shards' p99, µs |
|---|---|---|---|
| calm | 28, 24, 26 | 30, 25, 32 | 842, 861, 817 |
| kill | 26, 24, 27 | 28, 29, 33 | 1,433, 894, 861 |
| freeze, judged at 750 ms | 806, 831, 795 | 825, 826, 798 | 1,792, 1,354, 980 |
| freeze, judged early | 345, 339, 333 | 351, 343, 338 | 1,010, 1,196, 1,006 |

**Wrong guess: that stuck calls use up something of the nodes'.** Credit and windows belong to a link, and nodes were no later in sending: their p99 was 0.1 to 0.4 ms during the freeze, and 0.2 before it.
The p99 of each 100 ms instead climbed for as long as the freeze lasted, from 0.8 ms to 1.4, 2.0 and 2.8 in the three slow runs, and was 7 to 14 ms in the slice of the failover.
And 78 to 282 of 650,000 hits took over 100 ms, against 2 to 9 with the early verdict and none when calm. We take those for reads of a block whose write waits for the frozen mirror, which no rule may answer sooner.

So the harm grows with the length of the freeze, and a shorter one is the mend. At the peak no core has room for the backlog, which we did not time again.

## A sudden silence

| question | chosen | what lost, and why |
|---|---|---|
| What does the leader hear? | It probes the process, on a thread that is no lane. | Its old probe was the answer to a report. A server that reports nothing may only be busy. |
| Which partners? | All of them. | With one, a lost packet on each of two connections would do. |
| Do nodes report the silence? | No. They only show that the partner is prompt. | A starved server is silent for them too, so they add nothing, and older libraries could not. |
| A crowded host | Only a link that has been punctual for 5 s can fall silent, and only for a lane at ease. | A fixed time would depose a server whenever it waits for a core. One that does so for 350 ms has nearly always waited 100 before. |
| A pause of the leader | A probe is as late as a later one that others have answered. | A clock would count the leader's own pause. |
| The proof that a majority hears the leader | It is asked for at once. | Its usual gap of 200 ms would have been most of the gain. |

The price is that a single pause of 0.25 to 0.75 s, after 5 s without one, may now cost a failover and a resync. The library's callers wait no longer for that than for the pause, but an attached engine then waits out a lease, about 1.2 s. Reading through the mirror was weighed and not built: a caller soon sticks at a write, and engines could not use it.

Flat out on 36 servers, with one after another paused for 150 ms every 0.65 s, neither build had a failover in three runs of 12 s. Flat-out lanes are not at ease, so they have no early verdict anyway.
Those runs carried 453,000, 456,000 and 477,000 reads a second, against 482,000, 475,000 and 485,000 before. The newer build had other changes too.
With only this change between the builds, it was 393,000, 429,000 and 427,000 against 430,000, 465,000 and 507,000, on a host that withheld up to 2% of the CPU. So it was slower in six pairs of six, though it adds no work to a call. **That was not traced,** and no run without pauses was made.

At 280,000 reads a second, where the early verdict is live, three runs of 35 s with those pauses had no failover either. Nor had ten minutes flat out, with three servers and a node of a debug build on one crowded core.

Later, nine servers and three nodes of an optimised build ran flat out for ten minutes on four crowded cores, at 10,400 reads a second. **Its 923 pauses brought no failover,** error or wrong answer, though the host stretched one to 256 ms. The longest call took 0.65 s. Ten minutes were never run on 36 servers.

An attached engine waits out its lease whatever the verdict. Under `pgbench` at 100 transactions a second, with one of four servers frozen, the longest took 1.22, 1.21 and 1.17 s before this change.
After it, on four crowded cores, `tests/cases/postgres/what_a_sick_server_costs_postgres.py` gave 1.26, 1.23 and 1.32 s, for a goal of 1.5. One kill cost 1.29 s, and the calm run 0.10. [Later runs](goals-for-the-slowest-calls.md#under-postgresql) have a cut too.

## A delay

A late answer is the network's fault if the lanes at both ends were at ease while it was under way. Each answer to a heartbeat now says for how long its lane has been.

| tried | what happened |
|---|---|
| The smoothed wait that heartbeats already carry | Not built. One pause of 600 ms raises it by 75 ms, and it fades within ten ticks. |
| An answer of over 500 ms, and then a link that lags | Distance was judged at once. But with a third of the packets lost, the longest call of 19 spells took 0.8 to 3.5 s. |
| Two answers held up by 150 ms, and two late connections at once | Kept. |

**Wrong guess: that a lossy host's links with its partners stall as its nodes' do.** With Linux's short retransmission timers, a heartbeat was seldom 500 ms late. In the spell of 3.4 s that we traced none was, while two nodes had voted against the server from 1.2 s on.
A single vote cannot be enough, as a node that is cut from one server must move no shard. Nor can the leader's probe alone: where a lost packet costs 200 ms, a loss of 1% everywhere would give a failover every few minutes, by our estimate.

The simulator then found three ways in which the kept rule did harm. Each was an existing test.

- A pause soon after two stalls made the link and the leader's probe late at once. So a delay counts only while answers come, and an answer that a lane explains ends it.
- A dispute that lasted for 1.5 s after each delay kept a hand-over from beginning. It no longer does.
- A resync filled its server's narrow link, which then counted as not mended. Now only a server that has just been put out is kept out for a delay.

The leader's own host needed more. It can judge nobody, so it must hand the lead over, and three slow probes took 3.6 s. An earlier attempt with two gained nothing, as the next leader then waited for a link to fail.
Now one answer of over 500 ms is followed by a probe at once, and the lead goes when that is 250 ms old, if the heir is near a majority. After a pause the second answer would be prompt.

One of the coordinators' 100 seeds then failed. The heir did not take over, the others elected it, and the distant one's vote of the same term deposed it again. The older code passed 250 seeds and the new 249, so the new timing may only have uncovered that.
A coordinator that has resigned for its links now does not campaign for 4 s.

## Measured

[A script](../tests/cases/failover/what_a_sick_server_costs.py) gave four servers a namespace each, under three nodes at 1,200 reads a second. Each cluster had three quiet cores, and `quick` builds before and after took turns. Cells are the longest call in seconds. None failed.

| fault | before | after | goal |
|---|---|---|---|
| freeze | 0.76, 0.75, 0.76 | 0.32, 0.29, 0.33 | 0.4 |
| cut | 0.74, 0.75, 0.74 | 0.30, 0.38, 0.29 | 0.4 |
| a round trip of 900 ms | 1.64, 0.99, 1.60 | 0.32, 0.34, 0.35 | 2.5 |
| a third of the packets lost, nine runs | 0.90 to 2.81, median 1.94 | 0.83 to 1.64, median 1.02 | 2.5 |
| the leader's host: cut | 1.62, 1.51, 1.49 | 1.26, 1.27, 1.23 | 0.4: **missed** |
| distant | 4.51, 4.67, 4.31 | 2.23, 2.37, 2.40 | 2.5 |
| lossy | 3.25, 2.26, 1.79 | 2.36, 3.25, 2.93 | 2.5: **missed** |

The distant server's gain is the sudden silence's, as a delay begins with one. The distant leader's needs both its hand-over and the rule for delays.
Other shards' p99 was 1.5 to 1.9 ms when calm, and 1.5 to 1.9 under each of the first four faults. With the leader's host it was 2 to 870 ms, since the failover then outlasts the leases of the shards that its server mirrors.

A lossy leader gained nothing. Its probes of a sound server are late too, so it must trust them less, and it keeps the lead for as long as small messages get through.
On cores that were overloaded several times over, twelve lossy spells took 1.1 to 6.4 s, with an earlier form of the rule. No lane is at ease there, so the old rules decide.

## Left

- A server with no node, or whose partners have no time to spare, still takes 750 ms. So does a freeze within 5 s of a late answer.
- If the leader's whole host freezes or is cut off, an election comes first. If it is lossy, calls wait about 3 s.
- Nothing bounds how soon two of a lossy host's connections are late at once. It is only likely.
- A round trip of 250 to 500 ms comes to count as distance within a minute, and that server is then taken back.
- Two sightings on crowded cores were not reproduced, and nothing was changed for them: `disk-slow` under load alone, and `link-sick` after nine quick restarts. A lane that is a lease late for its own work still loses its shards.

## An independent test

Four servers and three coordinators ran on hosts that were namespaces, as debug builds. Three nodes made 540 calls a second on 48 or 512 shared blocks, and each run's history was checked for linearizability.
Each fault came after 7 calm seconds. The machine was heavily loaded, more so for the runs after the change, so the times are rough. **In 31 runs after it, no call failed, no answer was wrong, and every audit was clean.**

| fault | shards moved: before, after | the longest call, s: before, after |
|---|---|---|
| A server pauses for 220 ms, four times | not run, no | not run, 0.22 |
| For 400 or 450 ms | not run, each time | not run, 0.37 |
| For 500 ms: all processes, or all servers, or the leader's host, and they wake one by one | no, no | 0.6, 0.6 |
| Each server pauses for 450 ms in turn | no, yes | 0.9, 0.9 |
| A server is cut off for 200 ms, or the leader's host for 600 | no, no | 1.1, 1.1 |
| 5% or 15% of all packets are lost | no, no | 0.6, 0.7 |
| The nodes' host gets a round trip of 600 ms | no, no | 1.8, 1.8 |
| A server gets one of 300 ms | no, yes | 1.5, 0.37 |
| Two get one of 900 ms, 4 s apart | yes, yes | 3.7, 3.4 |
| Every server gets 140 ms more each way | yes, yes | 3.1, 2.5 |
| The leader turns distant, and its heir is killed at once | no, no | 9.6, 6.4 |
| A server pauses for 450 ms, and another is then killed for 1 s | yes, yes | **0.46, 2.4** |
| A primary pauses for 400 or 550 ms, and wakes within its lease beside nodes that reach nobody else | not run, yes | not run, 2.4 |

It showed three things.

- **A short pause now leaves shards with one copy,** until the resync has ended. If that copy's server dies just then, they wait for it, as in the last row but one.
- **`status` named a distant server `server-silent`,** where the manual said `link-sick`, in each of three runs. Its first verdict is for silence, and it then stays out with no other. The manual now says so.
- **Sound servers may be judged when a partition heals.** One server was cut off for 2.5 s together with two of the nodes, twice. Up to three were then `link-sick` for some seconds, in 3 of 5 runs, and in 2 of 4 before this change.
  The longest call took 4.6 s before, and 3.9 after. That is [1670](bugs/1670-sound-servers-were-out-after-a-partition.md), since fixed.
