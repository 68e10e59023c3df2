# A crowd of nodes

**Problem.** Three servers of 8 lanes and their coordinators share one core, and 500 nodes share two. Each node makes one call a second.
That cluster fell apart with no fault at all, and a restarted server never rejoined. [Three earlier patches](bugs/310-redial-storm.md) had looked only at handshakes.

**Roofline.** A handshake costs the front 0.3 ms, so a restarted server's 4,000 take 1.2 s of CPU. The front gets about a sixth of that core, which makes 7 s.

## What the profile showed

The lanes had 71% of the core, and the fronts 12%. `sendto` took 46%, and `recvfrom` 2%. So the servers were mostly saying what nobody had asked:
the logical time, twice a second, on each of 12,000 idle connections. Answers came late, and each late link began to probe, to redial, and to ask the partners who leads.

The rule now is that **what a node costs a server in trouble grows with its waiting calls, and not with its links.**

## Each step (f8641eb3)

Each row adds to those above it. One run each, in a debug build, with other work on one of the nodes' cores.

| change | whole after the restart | dials | longest call | what was left |
|---|--:|--:|--:|---|
| none | never got that far | | | |
| A lane with over 256 connections tells no time, and its unused links rest. A server's links take turns to retry | no | 47,000 | 21 s | 70,000 packets a second, against 14,000 when calm |
| Partners are asked only about shards that they do not lead. An idle link waits for a dial under way | no | 46,000 | timed out | A partner's dial got through after 39 s, when the nodes were frozen |
| Servers and tools have their own queue of handshakes, and the kernel's queue is kept empty. Only a waiting call asks partners | 35 s | 47,000 | timed out | Nodes with an administrator's credential took that queue |
| The queue goes by the dial's purpose. A call's dial waits for another call's | 30 s, then no | 35,000 and 47,000 | 23 s, timed out | 18,000 dials were displaced, and came back at once |
| A displaced dial keeps its turn for 2 s. A round begins 4 handshakes, not 1 | 40 s | 27,000 | 23 s | The server led again after 3 s, and then every node had a call waiting for it |
| Shards go back only once nodes have stopped arriving | 31 s | 27,000 | 27 s | All nodes dialled lane 0 first, so the other lanes saw nobody arrive |
| Nodes begin at different lanes, and an empty lane counts as filling for 2 s | **12 s** | **6,300** | **1.8 s** | |

The last two rows gained the most. While the partners lead, no call waits for the crowd, so nobody probes and the handshakes just take their time.

## What lost

| option | why |
|---|---|
| Never tell quiet nodes the time | A quiet node's first write is then challenged, which costs a round trip. Ten tests of late writes showed it. Only crowded lanes and resting links pay that now. |
| Leave a crowd in the kernel's queue | That was the first fix. Nobody can pass there, and a dial that has waited 2 s is dead before it is accepted. |
| A port of their own for partners | It changes every cluster file and firewall. A word in the ALPN offer is as unproven as a port, and gains an impostor only half of the turns. Not built. |
| Serve the newest dial first | One host's flood would then pass everybody. Not built. |
| Rest whenever the server is saturated | What a node sends would depend on the moment's load. A count is enough. Not built. |

## Costs

- A node that never dials a returning server holds its shards back for 2 s.
- An idle link of a server with N lanes may wait N ticks for its redial, or 2 s behind a dial to a lane that hangs.
- At a crowded lane, the first hit after 3 s without one waits for a round trip.
- An accepted connection costs one more `recv`, to look at its first bytes.

## One dial at a time went too far

A call's dial waited for another call's even after the server had welcomed one, so a busy node came back lane by lane. A welcome now frees every link that a call waits for. Idle links still go one at a time.

| longest call after a node's connections with one server are reset, one run each | a2ec272c | lane by lane | now |
|---|--:|--:|--:|
| Real processes, 16 lanes, a round trip of 80 ms, resets for 0.4 s | 1.1 s | 2.0 s | 1.3 s |
| Simulated, 8 lanes, no relay. The server sees no reset, so each welcome waits for a roll call | not run | 4.2 s | 1.1 s |

Probes through a relay hid most of it: the first two tests that were written took as long with the fix as without.

## Resting nodes count too (75270dd7)

A primary is out if more nodes find no way to it than it hears. With 750 servers most links rest, so one lagging node threw out dozens of healthy servers.
Counting every resting node for the primary would keep one that nobody can reach. So the mirror's heartbeat says that the primary is missed, and the primary has eight of its nodes echo. That delays the verdict by 500 ms.

## When all restart

Three servers of 8 lanes are killed under 300 nodes, and started 2 s later. They need 7,200 links. No partner leads meanwhile, so every node has a call waiting.

Counts from inside the nodes showed where the handshakes went. 8,248 dials ran out of time, and of 7,687 probes through relays 24 came back.
4,833 of those probes were for a server that answered on another link. A call failed when its own dial lost ten times in a row to other nodes' idle links.

The plan was that a node with over eight silent servers searches for one relay at a time. Three servers never meet that, so **many** are now over eight, or most of the cluster. While many are late:

- A node has one search until a relay works. It is paced, as waiting for a probe to end would cost 2 s for each relay that is cut off too.
- It searches only for a server that answers on no link. It asks the idle links, which costs no handshake.
- If its last dial was slow too, it dials one idle link at a time.

The simulator's test of that found one more cause. A node asks a silent server's partners who leads, and that marked their links as awaited, so it asked *their* partners. One call came to wait for every link, and kept them so. Now only a call's own link asks.

| one run each, debug builds on a busy host | whole after | dials | longest call | failed calls |
|---|--:|--:|--:|--:|
| before | 38.5 s, or not in 40 | 33,000, 35,600 | timed out | 5, 82 |
| only fewer probes (*) | 27.6 s | 18,200 | 28.6 s | 0 |
| no probes at all (*) | 22.7 s | 14,300 | 23.7 s | 0 |
| the three rules | 13.9 s, 16.8 s | 11,400, 14,100 | 10.2 s, 14.5 s | 0, 0 |
| and only a call's own link asks | 22.0 s | 13,600 | 16.3 s | 0 |

(*) Their script shared the nodes' cores, so the servers stayed down for longer. That was taken for a starved call at first.

The last row shows no gain over the one before, within this noise. It stays because the limit on idle links never applies without it when partners form a ring.
Dropping the probes altogether lost: a node that is cut from half the servers needs them.

**Cost.** A node that is cut from over eight servers finds its first relay by one probe every 250 ms to 2 s, where it had up to 64 at once. A refused dial still makes its keys first, which fills the nodes' cores while the servers are down.

**Tests.** `all_servers_restart_under_a_crowd.py`, and `a_node_dials_one_idle_link_at_a_time_while_all_servers_are_slow_to_welcome` in the simulator.

## Left

A server that was frozen for 5 s was whole again after 5 s. But when all three restart at once under 500 nodes, no partner leads meanwhile. They were healthy within 6 s and stayed so.
Yet every node had a call waiting, and so probed: after 40 s and 60,000 dials a fifth of the links were still down, and 44 calls had timed out. The 12,000 handshakes alone need about 20 s of that core's spare time.
That was before the rules above. `redial_storm.py`, whose restarted servers share two cores with those nodes, still fails with them.
A server could say "busy" before any TLS, so that nodes stop looking for another way. That was not built.

One restart has little margin too. A later check ran it five times on a host that was busy with builds. With the nodes on two cores, the cluster was whole after 13 s and 6,400 dials.
With them on three, it took 29 s once. Twice it was not whole after 40 s and about 34,000 dials, until the nodes were frozen, and in one of those runs 459 calls failed.
Once a node stayed cut off before the restart. No answer was wrong. The runs do not tell the third core from the builds as the cause.
