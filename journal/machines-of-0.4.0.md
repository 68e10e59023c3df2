# 0.4.0 on separate machines

No code since 0.2.0 has left one machine. Since then the coordinators have come to grant every lease, witness every write and judge
every server's health. Two questions need more than 32 cores.

1. Do Larkspur's 12 nodes and 36 servers, encrypted and on real disks, carry their load through the loss of a server and of a
   coordinator, at 90% of what the bare messages reach there? On one machine all 48 share the cores and one disk, and no packet is late or lost.
2. Do the leases, the witness and the health model keep a failover within 5 s at 1,000 machines, when a twentieth of them fails?
   The simulator says so, but it guesses the cost of a message and leaves out Raft's traffic. On one machine 750 servers and their coordinators take a third of the cores while idle.
   It is asked only once 200 machines have passed.

The smallest clusters for them have 54, 206 and 1,000 machines, with five coordinators and one machine that conducts the run.

Both answers are "in part". The [manual](../docs/scale.md) has the method and the main figures. Here are the other runs, and what they showed.
All builds were guided, with thin LTO.

## Larkspur's shape, at 36d7b685

The bare messages first had to learn to run between hosts (1c6d475a). All runs were on one set of machines, in this order, once each. Waits are in ms.

| run | thousands of reads a second | miss: mean | median | p99 of RAM hits | longest call |
|---|--:|--:|--:|--:|--:|
| bare: depth 2,048; `--rate 500000`; depth 512 | 343; 367; 345 | | | | |
| flat out, depth 2,048 | 336 | 34 | 29 | 105 | 1,556 |
| `--rate 330k` | 244 | 24 | 17 | 120 | 1,340 |
| `--rate 250k` | 198 | 19 | 14 | 92 | 816 |
| bare, `--rate 200000` | 200 | 14 | 6.8 | 147 | |
| `--rate 330k`, the manual's four faults | 239 to 243 | 79 to 135 | 14 to 16 | 1,106 to 3,395 | 4,226 to 6,176 |
| 0.3.0 without LTO, `--rate 330k`, no fault | 228 | 177 | 13 | 4,264 | 5,718 |
| `threads = 1`, the same | 258 | 72 | 7.8 | 1,461 | 2,504 |
| `poll = "0s"`, the same | 244 | 125 | 15 | 2,481 | 4,729 |
| bare, `--rate 250000` | 248 | 46 | 8.5 | 600 | |
| bare, depth 2,048 | 362 | | | | |

**The rate was chosen badly.** 330,000 is 90% of the best bare run, but the servers see only three quarters of `--rate`. So the faults met 65% to 71% of the bare rate.
And it was still too much for two nodes. An open loop gives each the same share, 27,500 a second, where the bare messages got 19,000 to 24,000 out of the two slowest machines.
Their hosts took up to 2.5 of their cores at times.

So **the means and tails rank nothing**. The last three runs had no fault and tails as long as those with one, and `status` showed calls queueing before the first kill.
The servers' logs are firmer: the shards moved 0.1 to 0.2 s after the kill, about 1 s after the cut and 0.8 s after the freeze. A new leader took 1.05 s, twice. Each lost server cost exactly its 160 shards.

The median does rank. Four lanes a server mean four times the connections, so requests probably share fewer packets, and one lane halved it. Polling was the other suspect, and changed nothing.
The default stays, as this network's price for a packet is far above a real one's.

Two bugs showed only in the logs and in samples of memory.

**No direct probe of a named host had ever worked.** After the cut healed, five nodes stayed with their relays, and the server logged a corrupt TLS record every 2 s.
A link whose name was being looked up had no channel yet, which also stood for "in the clear". So the probe's block of zeros left ahead of the handshake. Every test of probes used addresses. ca80da89 fixes it.

**A coordinator grew by 10 MB a minute.** Its log was cut every 1,024 entries, but an entry now raises the floor of every shard that was written in that second.
That would have been 200 MB here after 17 minutes, with all of it written out again at each snapshot. Since a5176935 a snapshot is also due after 65,536 edits, and with 4,096 shards the size settled at 56 MiB.
Fewer entries for each snapshot would have had small clusters sync more for nothing. Copying floors less often would age the floors that merges and retries go by.

## 200 machines

This was main with those two fixes, before f8641eb3. It passed at the first try, with 544 to 546 failovers for a domain of 10 servers among 4,096 shards.

## A rehearsal that collapsed

The same 200 machines then ran 750 servers, five on a core, under 50 nodes. That gives the coordinators and each node the links of the large cluster at a fifth of its price.

| `write-heavy --rate 12k`, no fault | result |
|---|---|
| as it was | [Some nodes buried themselves in handshakes](a-nodes-handshakes.md), and dozens of healthy servers were out at a time. Calls waited 30 s, and the run was given up with no report. |
| with 2e37c91e and f8641eb3, on other machines | No error, a mean miss of 76 ms and a longest call of 4.3 s. 154 shards went on alone. |
| the same build, `larkspur --rate 5k`, 50 servers frozen | The longest call took 2.4 s. 814 shards went on alone, of which 800 were theirs. |

Every verdict seen in those last two runs was for a narrow link, and in the first the servers' machines were about 85% busy.
The coordinators' round trips had risen to 16 to 41 ms in it. That was the warning, and we only lowered the next run's load for it.

## 1,000 machines

This was c26a2cdb with 2e37c91e and ee39ce06: 750 servers, and 250 nodes on 244 machines.

| run | result |
|---|---|
| filling 4 GiB flat out | **Failed.** A write's outcome was unknown after 30 s. There were five elections. |
| 1 GiB, `--rate 25k`, no fault | **Calls waited up to 19.7 s**, with eight changes of leader. No call failed, and no shard failed over while it measured. |
| 256 MiB, `--rate 2500`, a domain frozen | 2.1 s. The order reached 12 of the 50 servers ten seconds late. |
| the same, all 50 and the leader in one second | 4.85 s. A new leader took 1 s, and the shards moved 2 to 5 s after the fault. |

**The light load was chosen after the heavier had failed.** Both of its runs cost exactly the domain's 800 shards.
The network itself had lost links of one server and two nodes meanwhile. Relays carried the nodes that were cut from that server.

| % of a core, a process's own time | idle | 2,500 reads/s | 25,000 |
|---|--:|--:|--:|
| a coordinator | 49 to 64 | 63 to 82 | 105 to 132 |
| its whole machine, of 800 | 279 to 346 | 286 to 375 | 406 to 494 |
| the median server | 2.3 | 3.4 | 5.9 |
| the median node | | 6.6 | 16 |

**The limit was each coordinator's packets, not its cores.** One thread of its tunnel was 89% to 100% busy with no node connected. Each of 7,500 leases a second is a request, an answer and a bare acknowledgement.
Raft's heartbeats share that queue. So under load the coordinators lost each other and leases ran out, and `status` found 5,969 of 6,000 shards not serving.
A coordinator also hands the lead on when its links are slow or a server cannot reach it. That helps nothing when all five are full, and each change has 1,000 watchers start again. It happened twice in the last run too.

0.1.0 made [62,000 reads a second](machines-of-0.2.0.md#1000-machines) on such machines with one-core coordinators, since a healthy pair then needed them for nothing. This is the price of [no pair on its own](no-pair-on-its-own.md).
The simulator missed it, as it gives a coordinator eight threads and a network with no limit. Its first model had one queue, [collapsed in the same way](flat-cost.md#1000-machines-in-the-simulator), and was taken for too harsh.

**It is not fixed.** Each cure changes the protocol or the failure detectors' slack, and would need another run of this size.

| option | would save | against |
|---|---|---|
| Ask only a majority, and the rest when one is late | two fifths of all packets | A lost coordinator delays writes by a timeout. |
| Ask for a lease every 300 ms in a large cluster | two thirds of the leases | Nodes' leases lie inside it, so they renew more often. |
| One server gathers its domain's leases and notes | up to 49 of 50 | A further hop for each write, and one more thing to fail over. |
| Keep one note under way for each server, and space them by the round trip | all growth under overload | Writes wait longer on distant coordinators. |

## Not shown

No node was failed, since `bench` ends with the loss of one. A frozen process's kernel still acknowledges packets, and only the 48 machines had a true cut.
At 1,000 machines no domain was killed. `bench` sees a stale read between hosts only after about 0.3 s.
