# 0.6.0 on separate machines

[0.4.0 collapsed](machines-of-0.4.0.md#1000-machines) on 1,000 machines, and [gatherers](gatherers.md) were built against that. On one machine they cut a coordinator's packets to a tenth, but only 150 busy servers fit there.
Two questions are left that 32 cores cannot answer.

1. Do 750 servers on a real network carry 250,000 reads and 25,000 writes a second, or 80% of what the bare messages do there?
   No call may take over 1 s when calm, or over 5 s when a domain and the leader freeze. A coordinator should handle under 14,000 packets a second.
   0.5.0 must collapse on the same machines first, or the run shows nothing. It is then upgraded under load.
2. Do Larkspur's 12 nodes and 36 servers carry 80% of their own flat-out rate through a kill, a freeze and a power cut, with no call over 2 s and nothing lost?
   And what does a write take when each server has a disk of its own?

The first needs 131 machines: 75 with ten servers each, 50 for nodes, five coordinators and one that conducts. That gives the coordinators and each node the links of 1,000 machines.
The second needs 54.

## 750 servers

The [manual](../docs/scale.md#750-servers) has the set-up and the figures of the second set of machines. A server's machine had its ten servers in ten domains, so that a group's notes crossed the network.
Faults were therefore signals to processes, and no cuts. Builds were `quick` or plain release builds, and every run was made once.

### The first set

A quarter of the servers' machines lost 30% to 70% of their time to their hosts, even when idle. The bare messages made 521,000 reads a second there, and had a p99 of 36 ms at 25,000.

| build | `--rate` | reads/s | longest call | failovers | new leaders | packets/s: leader | follower |
|---|---|--:|--:|--:|--:|--:|--:|
| 0.5.0 | idle | | | | 0 | 65,000 | 31,000 |
| 0.5.0 | 25k | 22,000 | 3.5 s | 682 | 1 | 90,000 | 41,000 |
| 0.5.0 | 100k | 28,000 | **29 s, and one failed** | 433 | **24** | 113,000 | 74,000 |
| ddd08852, finalized | idle | | | | 0 | **54,000** | 4,700 |
| the same | 25k, before its faults | 24,000 | 4.8 s | | 1 | **65,000** | 7,100 |
| and reports spaced by 0.16 s | 25k | 24,000 | 2.8 s | 444 | 2 | 18,000 | 7,200 |
| the same | 100k | 56,000 | 16 s | 693 | 0 | 22,000 | 8,300 |
| the same | flat out | 150,000 | 6.6 s | 945 | 0 | 21,000 | 7,800 |

**Gatherers did what was worked out, but only for the followers.** Nine in ten of the leader's connections from servers carried 10 to 90 packets a second, with no fault.
A link whose answers are 5 ms late on average counts as a dispute, in case it is narrow, and a lane with a dispute reports at every tick. With 16 partners, nearly every server had one on a starved machine.
On one machine no link queues, and the design had counted only notes and keepalives.

| option | verdict |
|---|---|
| **Space the reports by the cluster's size** | Chosen. Up to 50 servers nothing changes, and the first word of a lag or a failure always leaves |
| One report under way | It bounds the queue, but keeps the leader's link full. Not built |
| Reports in the bundles | A new message, and a verdict would then depend on a gatherer. Not built |
| No dispute until calls wait at the partner | It would also end the echoes. But partners do not know that, and a narrow link would be found 1.5 s later. Not built |

The landed rule spaces a report that tells of no lag twice as far as that trial did. It was not run on starved machines.

**Any one server could move the lead.** The run with faults had 11 new leaders in 135 s, before the leader was ever touched. Several came within a second or two of a thaw: a thawed server has lost its connections, and pleads on the first that comes back.
Others came from starved servers, to which everybody is late. Above 256 servers a plea now waits 2 s more. That delays a failover only if the surviving partner is also cut from the leader alone.
It would be more exact to plead only with a follower that has been prompt meanwhile, but followers speak just once a second.

In that run a gatherer's freeze cost 4.2 s and that of two 2.9 s, which the calm seconds matched. Each lost domain held some calls for 11 to 15 s, as long as it was away. We take those for shards whose other server was out already.

**The upgrade.** The first try had each machine run `ok-to-stop` for itself and retry. Dozens ran at once, each asking all servers, and after three minutes half of the servers had no yes. No call failed in its 185 s, and the longest took 5.8 s.
All were then killed and started with 0.5.0 again, which served. The second try asked from one place for a whole domain, and took 6 minutes at `--rate 10k`. No call failed, and the longest took 3.5 s.
It was not wholly by the manual: up to six domains were restarted with no yes after 16 to 20 s, as some starved server was always out. The load covered 13 of the 20 domains, and not the finalize.

0.5.0's collapse also left `server-copied` warnings for five servers that had no copy. A connection that a process has given up can reach the leader after its next one. No process exited, and this is not fixed.

### The second set

170 machines ran a short probe, and the 131 that lost least to their hosts were used. **That choice was made after the first set had failed.** The bare messages made 1,133,000 reads a second there, but between 75 servers and not 750.

| build | load | reads/s | longest call | new leaders | the leader's packets/s: with no fault | worst second |
|---|---|--:|--:|--:|--:|--:|
| 0.5.0 | `--rate 310k` | 63,000 | **18 s** | **16** | 189,000 | 219,000 |
| both fixes | the same, a domain killed, and one frozen with the leader | 269,000 | 4.4 s | 1 | 11,800 | 31,000 |
| both fixes | flat out, depth 512 | 337,000 | 9.7 s | 0 | 11,900 | 14,700 |
| ddd08852 | `--rate 25k`, a domain frozen | 25,000 | 0.90 s | 0 | 8,900 | 20,000 |
| both fixes | the same, around that fault | 25,000 | 1.1 s | 0 | 7,400 | 16,000 |

So **on sound machines the two fixes gain little**, and most of the difference between the sets is the machines'. At the full load a domain cost exactly its 592 or 608 shards. The run at 25k and the one flat out each had 26 failovers of servers that no fault had hit.

- At the full load the first nine seconds had writes of up to 4.4 s, and four later calm seconds passed 1 s. The start follows a fill at full speed, with cold caches. Its cause was not traced, nor that of the write of 9.7 s flat out, which ended with the load. The busiest servers' machines were 94% to 98% busy in both.
- 250 nodes, five on a machine, asked for 280,000 and got 183,000. Their machines were 82% busy, and had 37,000 packets a second for two thirds of the reads that had cost 50 nodes 24,000.
  The run's own news of writes also took 130 MB a second from the conducting machine, so the rig may be part of that limit. 1,000 machines would tell, and were not borrowed.

## Larkspur's shape, at 774f9c92

The [manual](../docs/scale.md#larkspurs-shape) has the three runs with faults, which were all that were made. The 36 servers were the least starved of 42 machines, and the nodes and coordinators were not chosen.

Last time each node had the same part of the rate, and two could not carry it. `bench --share` now takes each node's part from its own rate in the warm-up. **That fits a slow machine, but not one that changes.**

| run | a node's share of time lost to its host: in the warm-up | later | the nodes' longest lateness |
|--:|---|---|--:|
| 1 | 3% and 1% | 34% and 21%, around the leader's kill | 3.3 s |
| 2 | | | 0.35 s |
| 3 | 1% to 5%; 7% to 17% | 41% to 48% for 90 s; up to 53% | 17 s |

In run 3 the waits grew before the first fault, and in run 1 from the leader's kill on. Most of each was lateness, in which the call had not been made yet. `bench` does not report by node, so that those were the nodes that fell behind is inferred.
The same kill of the leader cost 0.33 s in run 2. A lower share would have passed, and was not tried, as the goal names 80%.

Nothing was lost as far as `bench` sees: every answer was checked against the writes before it, and the audit compared all mirrors. No final pass read every block.

### Writes, beside 0.5.0

Two clusters stood on the same machines, and took the load in turn. Cells are the three runs. 0.5.0 was a release build without LTO, and this one `quick`.

| load | | 0.5.0 | 774f9c92 |
|---|---|---|---|
| `write-heavy --nodes 1 --depth 1`, about 230 writes a run | a write's median, ms | 9.1, 10.9, 8.3 | 7.7, 8.5, 9.0 |
| `--rate 100k` | the same | 15.4, 11.7, 14.3 | 14.7, 14.0, 11.5 |
| `--depth 1024` | the same | 26, 30, 28 | 39, 34, 38 |
| | thousands of writes a second | 26, 36, 35 | 41, 35, 40 |
| | thousands of reads a second | 241, 329, 320 | 359, 325, 362 |

**No gain in a write's wait shows above this network's noise.** Flat out, more is done and each write waits longer.
A lone write spent 5.1 to 7.6 ms on the way to both disks, 2.1 to 2.6 ms more at the witness, and 2.0 to 2.7 in transit. A flush took 0.26 ms and a hit 2 ms, so it is nearly all round trips through the tunnel.

One server was put out twice with no fault, under a fill and flat out, and was back within 15 s. The longest call in the second case took 1.9 s. 0.5.0 put none out in its turns. Both times its host had withheld 55% to 76% of its time for some seconds.

## The bounds that were set for one machine

| bound | at ba548355 |
|---|---|
| Under 14,000 packets a second at a coordinator of 750 servers | They do not fit on one machine. On 131 it holds when calm, up to 42,000 writes a second, but not in a failover's first seconds |
| A full link brings no election or failed call | Holds. 48 servers on 1,200 packets a second had a longest call of 0.18 s, and of 7.5 s with no gatherers |
| A lost gatherer holds no call for 2 s | Holds: 0.6 to 1.6 s on crowded cores |
| A server's memory keeps its bound | Holds: 191 MiB of 196 under 300 nodes. 1,000 nodes and an idle one's 9 KiB were [measured before](one-bound-on-memory.md) |
| All servers restart under 300 nodes with no failed call | Held twice, with calls of 21 s and, at 78bc25d0, of 12 s. Before those its set-up had failed once, on cores that other tests shared. 500 nodes were not tried again |

## Not shown

The runs of 750 servers came before the verdicts on sudden silence, which might put starved servers out more often. No node was failed. The upgrade was tried only on starved machines.
