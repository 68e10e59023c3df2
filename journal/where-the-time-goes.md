# Where the time goes

The main job is Larkspur's peak: 12 nodes and 36 servers at 500,000 reads a second. On one machine they share 32 cores, so no machine can be last and no packet is late.
Three questions need a machine for each process.

1. How far is a read's wait, and the rate flat out, from the bare messages on the same machines?
2. What are the machines doing meanwhile, and why are the last ones last?
3. What gives way first under more load, more nodes, more data and uneven traffic?

The smallest cluster for them has 54 machines: 12 nodes, 36 servers, five coordinators and one that conducts. Twelve more nodes join for the third.

**With the defaults these machines carry 331,000 of the 500,000 reads a second, and a miss spends 99% of its wait outside the servers.** The nodes' links are full of packets.
One lane a server raises the rate by half, and cuts the mean wait by two fifths. [One machine](the-peak-and-its-limits.md) has a table of its own.

## Method

Nodes and servers had 8 virtual cores of an AMD EPYC, and coordinators 4. No machine was chosen or replaced. Their network is a tunnel that runs on their own cores, with an idle round trip of 2.1 ms and packets of up to 60 kB.
So the waits are the tunnel's, and say nothing of a real network. The build was a guided release of 211a2bb1's code, with the defaults of `init`: four lanes a server, encryption, real disks. Flash was held to 250 µs.

**The data is a hundredth of full size.** The disks had 24 GiB free, so the largest run had 313 GiB, with 2 GiB of RAM a server and 684 MiB a node. The others had 8 GiB in the same ratios, and measured for 10 s.

```sh
onecopy bench --workload larkspur --seed 1 --depth 1024 --warmup 120s --duration 60s --nodes 12 --listen 0.0.0.0:8500 --json
onecopy-compare bare --encrypted --depth 1024 --duration 10s --hosts ...
```

`bench` learned to report each node's part in each phase for this. Every machine recorded `/proc/stat`, its processes' times, its link's and disk's counters, and the server's metrics each second.
No run had a wrong answer, a failed call or a finding in its audit.

## The table

One run, flat out, over 313 GiB.

| | fill | warm-up | the job | audit and deletion |
|---|--:|--:|--:|--:|
| work | 41.0 million writes | 38 million reads | 19.9 million reads, 2.0 million writes | 10.5 million copies, and all mirrors |
| it took | 247 s | 120 s | 60 s | 66 s |
| the limit | 88 s | 81 s | 42 s | not counted |
| over the limit | 2.8 | 1.5 | **1.4** | |
| half of the nodes had finished | 227 s | 120.0 s | 60.1 s | |
| 90% had | 239 s | 120.1 s | 60.1 s | |
| the last had | 247 s | 120.1 s | 60.1 s | |
| the long tail | 8 s | timed, so none | timed, so none | |
| the slowest node's rate, over the median's | 0.92 | 0.73 | 0.49 | |
| **a node,** in cores of 8, up to the 90% | | | | |
| computing, with its calls to send and receive | 0.26 | 0.70 | 0.68 | |
| polling | 0.33 | 0.17 | 0.17 | |
| sending: the tunnel | 0.35 | 0.82 | 0.82 | |
| the rest of the kernel, which grows with the packets | 0.45 | 0.99 | 0.97 | |
| withheld by its host | 0.29 | 0.43 | 0.41 | |
| idle, waiting for answers | 6.4 | 4.8 | 4.8 | |
| **a server,** the same | | | | |
| computing, in its four lanes | 0.33 | 0.74 | 0.74 | |
| polling, and the store's threads | 1.4 | 2.7 | 2.8 | |
| sending: the tunnel | 0.46 | 0.60 | 0.61 | |
| the rest of the kernel | 0.75 | 0.82 | 0.84 | |
| withheld by its host | 0.33 | 0.37 | 0.22 | |
| idle, waiting for requests or the disk | 4.7 | 2.7 | 2.7 | |
| its disk is busy, of the time | 49% | 60% | 58% | |
| **a coordinator:** its process, and the tunnel | 0.33, 0.53 | 0.34, 0.54 | 0.35, 0.55 | |

**The limits are the links' best rates on these machines, in any run.** The fill sends 28 GB through each server's link, which carried 317 MB a second at most. The nodes' links carried 470,000 reads a second at most, with their evictions and writes.
The bare messages reached only 348,000 to 381,000, as they send more packets than that best run. By them the job's limit would be 55 s.

| single requests, in ms | of the reads | of their wait | typical | slowest 1% | mean inside the server | idle limit |
|---|--:|--:|--:|--:|--:|--:|
| storage RAM | 58% | 53% | 20 | 86 | 0.09 | 2.1 |
| flash | 25% | 23% | 21 | 95 | 0.53 | 2.4 |
| read ahead | 4% | 4% | 20 | 68 | | 2.1 |
| another node | under 1% | under 1% | 29 | 243 | 1.3 | 4.3 |
| behind its node's write | 13% | 20% | 40 | 156 | | 0 |
| a write | | | 38 | 136 | 18.5 | 7.0 |

The idle limit is one bare round trip for a read, two for one from another node, and three with two flushes for a write. A write's mean has 6.7 ms for both disks, 11.8 more for the witness, and 25 in transit.

Flat out, a wait is only the depth over the rate. So these compare better with the bare messages, as typical and slowest 1%:

| load | a RAM hit | bare | a write |
|---|--:|--:|--:|
| one call at a time from each node, one run | 2.1, 8.9 | 2.1, 6.3 | 8.0, 32 |
| `--rate 200k`, six runs, and three bare ones | 8.0 to 9.8, 36 to 75 | 6.5 to 7.1, 28 to 73 | 19 to 23, 55 to 185 |

There the servers count 176,000 to 183,000 reads, and the bare ones all 200,000.

## Why the last ones were last

**Their hosts withheld their cores.** None had more work or a fault.

- The fill's last three nodes lost 0.55, 0.90 and 1.0 cores to their hosts, and the other nine 0.04 to 0.24. In the job, the slowest lost 2.8 and the others 0.7 at most.
- A write's time in a server follows what that server's host withheld, with a correlation of 0.91 to 0.93 in each of six short runs, and 0.69 in the long one. At 3.8 cores it took 141 ms, where the median server took 20.
- One such server probably makes the tail of all reads, as they wait behind its writes. In that run the reads behind a write had a p99 of 444 ms, and the hits 65.
- The starved server changed from run to run: 12, 21, 7, 7, 7 and 9. So draining it would not have lasted.

## Pushing it

Each row is one run, flat out at depth 1,024 unless it says otherwise. Times are ms.

| | thousands of reads a second | of writes | mean of all reads | a hit's p99 | longest read |
|---|--:|--:|--:|--:|--:|
| Larkspur, three runs | 281, 306, 308 | 32 to 35 | 26 to 29 | 65 to 126 | 496 to 890 |
| 39 times the data | 331 | 33 | 27 | 86 | 1,380 |
| depth 4,096 | 348 | 43 | 74 | 509 | 2,460 |
| `--rate 500k` | 334 | 39 | 158 | 2,454 | 3,627 |
| `hot-block` | 267 | 30 | 22 | 108 | 838 |
| `shared-index` | 427 | 0 | 26 | 67 | 248 |
| `scan` | 623 | 0 | 19 | | 780 |
| `write-heavy` | 169 | 91 | 25 | 63 | 2,204 |
| 24 nodes; the bare messages reach 678 | 517 | 58 | 30 | 68 | 789 |
| 24 nodes, `--rate 550k` | 435 | 48 | 33 | 170 | **3,812** |

More data costs nothing, and more load than fits only queues in the nodes. Twice the nodes carry 1.7 times the reads, so the servers were not the limit.

**The hard case is a server that is starved but not silent.** In the last row one lost 3.3 cores on average. The longest calls took about 1 s at first, and then 3 to 4 s, and it was put out only after 8 s.
Lanes that are not [at ease](early-verdicts.md) get no early verdict, so that load causes no failover. That was the only failover in any of these measurements.

## Fewer packets

Flat out, a node's link carried 46,000 to 59,000 packets a second in both directions together, under onecopy and the bare messages alike. A scan's large packets brought twice the bytes.
A node has a connection to each lane, so four lanes a server give it 144, and few messages share a packet.

The first four rows took turns on new clusters at `--rate 200k`. The row of two lanes and the runs flat out came at other times. Cells have three runs, and times are ms.

| | mean of all reads | a hit's median | a write's median | flat out: thousands of reads | a node's packets for a read | a hit's mean inside the server |
|---|--:|--:|--:|--:|--:|--:|
| the defaults | 14.1, 9.5, 11.5 | 9.8, 8.0, 9.2 | 23, 19, 22 | 281, 306, 308 | 2.0 | 0.10 to 0.11 |
| `threads = 1` | **6.6, 7.4, 5.9** | 4.7, 5.2, 4.6 | 15, 16, 15 | **466, 435, 470** | 0.9 | **0.39 to 0.51** |
| `poll = "0s"` | 10.8, 14.8, 10.5 | 8.6, 8.7, 8.5 | 22, 23, 21 | | | |
| three gatherers | 13.3, 14.7, 11.6 | 8.6, 8.5, 8.3 | 28, 34, 36 | | | |
| `threads = 2` | 41, 53, 18 | 7.7, 6.5, 5.7 | 19, 17, 15 | 398, 370, 384 | 1.3 | 0.12 to 0.17 |

The last two columns are flat out. The means of two lanes are one node's backlog: its host withheld 3.4 to 3.8 cores in all three runs, and the next worst node had a p99 under 80 ms.

With one lane, 12 nodes at `--rate 500k` kept up: the servers counted 409,000, and all reads had a mean of 14 ms. The defaults' 158 ms were mostly one starved node's backlog. 24 nodes reached **785,000** flat out, and 489,000 at `--rate 550k` with a mean of 10 ms.

Two guesses were wrong:

- **That polling makes the hosts withhold cores.** Without it the servers used 2.2 cores less, and lost no less to their hosts.
- **That the witness waits for the coordinators' links.** Gatherers cut their packets from 33,000 a second to 3,000, and the witness took 15 to 27 ms in place of 7 to 9. At this size direct notes are right.

**The default stays at four lanes.** The gain is in the tunnel's queues, and the price is in the server: flat out one lane adds 0.3 ms to a hit, with half as many reads again to serve. At `--rate 200k` it still took 0.10 to 0.23 ms against 0.06 to 0.10.
On a network with a round trip of 50 µs that would be most of the wait, and we had no such network to measure. That was [changed later](few-lanes-lead.md).

## What stands in the way

1. **A connection for each lane.** It costs a third of the rate here: 2.0 packets for a read against 0.9. One connection for each server, with several lanes behind it, could have both gains. It needs new messages, and a hand-over between threads for each request, which we have not timed.
2. **The links.** Even at 0.9 packets they end at 470,000 reads a second, with 480 MB a second at each node. Only more nodes passed that.
3. **Reads behind writes.** Flat out they are 13 to 15% of the reads and 20 to 33% of the wait, as a write takes twice a read's time or more.
4. **A starved server** makes the tail, and is put out only once its link has failed. Judging it sooner would bring failovers under load.

## Before and after one lane a server

The question is that of [few lanes lead](few-lanes-lead.md). After the change it is whether the defaults now carry 500,000 reads a second and twice 0.6.0's, and 80% of that through a fault.

### Method of both

There are 51 machines of the kind above: 12 nodes of 8 cores, 36 servers of 4 and 3 coordinators of 2. None was chosen or replaced. The builds are `quick` ones.
Each run has a new cluster from `init --ram 52MiB`, encrypted and on real disks. Every machine recorded `/proc/stat`, its process's times and its link's and disk's counters each second.

```sh
onecopy bench --workload larkspur --seed 1 --size 8GiB --depth 1024 --warmup 5s --duration 6s --nodes 12 --listen 0.0.0.0:8500 --json
```
