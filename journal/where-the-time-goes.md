# Where the time goes

The main job is Larkspur's peak: 12 nodes and 36 servers at 500,000 reads a second. On one machine they share 32 cores, so no machine can be last and no packet is late.
Three questions need a machine for each process.

1. How far is a read's wait, and the rate flat out, from the bare messages on the same machines?
2. What are the machines doing meanwhile, and why are the last ones last?
3. What gives way first under more load, more nodes, more data and uneven traffic?

The smallest cluster for them has 54 machines: 12 nodes, 36 servers, five coordinators and one that conducts. Twelve more nodes join for the third.

This is 0.6.0's layout, with four lanes a server. [The last section](#before-and-after-one-lane-a-server) has today's.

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

## The manual's figures of 0.6.0

These had five coordinators and `flash_latency` at 2.5 ms. [Their entry](machines-of-0.6.0.md) has the other runs.

12 nodes have 8 cores each, and 36 servers have 4, with 8 GiB of data. Flat out, the servers count 325,000 to 362,000 reads a second on half of that data.
The [bare messages](../docs/performance.md), sent with `onecopy-compare bare --hosts`, reach 386,000.

Three runs of 150 s used `--depth 1024 --warmup 20s --share 0.8`, so each node made 80% of its own flat-out rate. A fault's row has the longest call until it was undone and for 5 s more.

| | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| reads a second | 313,000 | 290,000 | 309,000 |
| writes a second | 34,000 | 31,000 | 34,000 |
| a miss's median | 10 ms | 9.5 ms | 12 ms |
| before any fault | 0.47 s | 0.71 s | **4.3 s** |
| a server is killed | 0.59 s | 1.8 s | **12 s** |
| a server freezes | 1.2 s | 1.5 s | **8.1 s** |
| a server loses its link and its power | 0.67 s | 1.7 s | **16 s** |
| the leader is killed | **4.2 s** | 0.33 s | **18 s** |
| a server and the leader freeze | **2.6 s** | 1.3 s | **20 s** |

The waits in bold are mostly backlog in the nodes, while some of their hosts withheld a third to a half of their time. In every run each lost server's shards moved, and no others did.

Each server has a disk of its own here, whose flush takes 0.3 ms. These are the ranges of three runs.

| load | a RAM hit's median | a write's median | its p99 |
|---|--:|--:|--:|
| one call at a time | 1.7 to 2.3 ms | 7.7 to 9.0 ms | 30 to 49 ms |
| `--rate 100k` | 3.0 to 4.8 ms | 11 to 15 ms | 104 to 144 ms |
| flat out | 12 to 14 ms | 34 to 39 ms | 168 to 467 ms |

## Before and after one lane a server

The first question was that of [few lanes lead](few-lanes-lead.md). The second is whether the defaults now carry 500,000 reads a second and twice 0.6.0's, and 80% of their rate through a fault with no call over 2 s.

**All three were missed.** The defaults carried 341,000 where 0.6.0 carried 224,000, on machines whose hosts withheld much of their time. On better ones the same layout had carried 524,000 against 367,000, with two threads in each node.

### Method of both

Each set has 51 machines of the kind above: 12 nodes of 8 cores, 36 servers of 4 and 3 coordinators of 2. The builds are `quick` ones, and the old and new took turns.
Each run has a new cluster from `init --ram 52MiB`, encrypted and on real disks. Every machine recorded `/proc/stat`, its process's times and its link's and disk's counters each second.

```sh
onecopy bench --workload larkspur --seed 1 --size 8GiB --depth 1024 --warmup 5s --duration 10s --nodes 12 --listen 0.0.0.0:8500 --json
```

- **The first set** was not chosen. It ran ecd073a5 with `threads = 1` and `--lanes 2`, for 6 s. That is before the shorter tick and the node's own second thread.
- **The second set** was not chosen either, and ran 5c4f7117 with nothing but the defaults. In each run some of its servers lost over half of their time.
- **The third set** is the second with eight such servers and one such node replaced by new machines. Other machines were then starved.

No run had a wrong answer, a failed call or a finding in its audit. One more run never began, as our script asked before the previous cluster had gone.

| thousands of reads a second | 0.6.0 | one lane a server | ratio of the medians | the bare messages, one run |
|---|--:|--:|--:|--:|
| first set | 355, 367, 394 | 524, 573, 520 | 1.43 | 442 |
| second set | 152, 224, 222 | 256, 294, 258 | 1.16 | |
| third set | 154, 224, 283 | 341, 331, 344 | 1.52 | 321 |

0.6.0's runs of 152 and 154 waited 2 and 5 s for their last answers, which counts in the rate. On the third set one run with `--lanes 2` made 378, so the thread that a node starts by itself may gain less than a caller's own.

### The table

Each column is the run with the median rate. 0.6.0's `bench` does not report by node, so in all columns a node's rate goes by the bytes that it received.

| | first set: 0.6.0 | one lane | third set: 0.6.0 | the defaults |
|---|--:|--:|--:|--:|
| a million reads took | 2.7 s | 1.9 s | 4.5 s | 2.9 s |
| the limit | 1.1 s | 1.1 s | 1.7 s | 1.7 s |
| over the limit | 2.5 | **1.8** | 2.6 | **1.7** |
| the fill: half of the nodes, 90% and the last had finished, s | | 7.9, 8.0, 8.4 | | 11.4, 12.8, 13.2 |
| the job is timed; the slowest node's rate over the median's | 0.65 | 0.78 | 0.60 | 0.35 |
| a RAM hit: typical and slowest 1%, ms | 12, 65 | 7.9, 47 | 16, 253 | 10, 123 |
| a read from flash | 13, 100 | 8.9, 124 | 17, 403 | 11, 187 |
| a read behind its node's write | 33, 361 | 23, 211 | 44, 724 | 30, 292 |
| a write | 34, 238 | 29, 216 | 44, 567 | 35, 278 |
| its mean: disks, witness and transit | 12, 15, 17 | 13, 14, 14 | 21, 22, 30 | 20, 17, 19 |
| **a node,** in cores of 8 during the job | | | | |
| its process, with polling | 0.85 | 1.6 | 0.79 | 1.4 |
| sending: the tunnel and the rest of the kernel | 1.7 | 1.8 | 1.7 | 1.7 |
| withheld by its host | 0.33 | 0.60 | 1.3 | 1.1 |
| idle, waiting for answers | 4.8 | 3.4 | 4.1 | 3.5 |
| its packets for a read | 1.9 | 0.9 | 2.2 | 1.0 |
| its MB a second, in and out | 240, 170 | 322, 218 | 152, 107 | 217, 142 |
| **a server,** in cores of 4 | | | | |
| its process, with polling | 1.8 | 0.98 | 1.9 | 0.88 |
| sending | 1.2 | 1.2 | 0.96 | 0.97 |
| withheld | 0.37 | 0.40 | 0.58 | 0.70 |
| idle, waiting for requests or the disk | 0.57 | 1.3 | 0.60 | 1.3 |
| its disk is busy, of the time | 52% | 52% | 50% | 49% |
| **a coordinator,** in cores of 2: its process, and sending | 0.30, 0.95 | 0.31, 0.99 | 0.31, 0.68 | 0.31, 0.88 |

The limit is 12 times the best rate of any one node on those machines, in any run: 77,000 and 49,000 reads a second. The bare messages are no limit, as they send more packets.

**The last ones were last because their hosts withheld their cores.** In the last column the slowest node lost 4.1 cores and received 79 MB a second. The six that lost 0.6 or less received 242 to 304.

### Through a fault

Three runs of the defaults used `--warmup 10s --share 0.8` for 40 to 45 s. One server was killed and started again after 10 s, and later another was frozen for 10 s. These are the longest calls, in s.

| set | reads a second | before any measured fault | in the 5 s from the kill | from the freeze | what held it |
|---|--:|--:|--:|--:|---|
| second | 205,000 | 3.2 | fell in the warm-up | 2.0 | The run's longest, 3.9, came after the thaw in a node that was 1.5 s behind |
| third | 239,000 | 2.3 | 2.5 | 1.5 | One node lost over 4 cores and fell 1.4 s behind. The other eleven had 1.5 at most, in the whole run |
| third | 265,000 | 9.8 | 10.4 | 8.0 | One server lost 2.6 to 2.8 of its 4 cores throughout, and all nodes fell behind |

Each run passed 2 s before the faults that were measured, though in the first the killed server's return may have had a part. So these runs do not tell what a fault alone costs, and we have none on the first set.

### What stands in the way

1. **Of 500,000: the machines.** The third set's bare messages reach 321,000, and its nodes with all their cores make about 31,000 to 40,000 reads a second each, where 41,700 are needed. The final code has not run on a set as good as the first.
2. **Of twice 0.6.0's: the bytes.** A node that gets its cores spends 1.4 to 2.0 of them on sending in every layout, so its tunnel stays full. Halving the packets gave half as many reads again, and the rest is blocks.
   On the first set a depth of 4,096 gave 642,000 with one leading lane, against 0.6.0's 507,000, in one run each. Twice would be 734,000. Two fifths of a node's bytes go out, mostly as evictions, and `population = "reload"` was not tried.
3. **Of 2 s: a server that is starved but not silent,** as before. In the last run it sent about 60% of a usual server's bytes for over 30 s, and was not put out. A node's share also comes from its warm-up, so it falls behind when its host takes more away later.

Whether one lane suffers more than four from a starved host was not measured.
