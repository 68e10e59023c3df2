# The peak on a crowded or disturbed host

**Problem.** On [a busy host](figures-of-0.4.0.md#the-peak-beside-020-on-a-busy-host), 18332520 twice had a mean miss of 30 ms or more, and we suspected that `up` pins its processes. On a quiet host the mean was still four times a twelfth's.

**Pinning is not the cause.** The peak needs over nine tenths of each node's core, so it has no time to lose. Four small changes shorten its queues.

## Method

Guided builds with thin LTO ran on 32 cores of a Zen 3 with Linux 6.18. Variants took turns within a run, in slices of 80 to 600 ms. A mean miss is the median of its slices, in µs.
From the heading "What was kept" on, only the half of the slices counts in which the host took least. Like variants differ by about a tenth. Commit 99189a91 has the scripts and all switches.

## The roofline

A node gets 27 µs for each read that it sends, and needs 25. The servers and coordinators get 45, and needed 40. So a node that loses its core for 3 ms is behind for ten times as long, unless it batches.
Both sides also queue: a quiet hit's mean of about 280 µs has 50 before its node sends it, 60 until its lane next looks, and 26 until its node does.

## The collapse

| disturbance | pinned: mean miss, hit p99 | left to the kernel |
|---|---|---|
| none | 562, 3,533 | 819, 8,676 |
| two busy loops | 996, 17,876 | 1,140, 17,308 |
| one, pinned to a core of the servers | 855, 10,437 | 767, 6,539 |
| real-time threads take 5% of every core, 3 ms at a time | 1,044, 7,169 | 2,284, 12,947 |
| they take 25% | 6,804, 28,132 | 7,978, 31,485 |

Pinning loses only to a thread that is itself pinned beside a server. The kernel cannot see a core that the host has taken, so it could not flee from that either.

The old table's stolen share covered a whole turn, and misled us. The servers always poll, so the cores that they lacked tell what was taken during the 2 s that count:

| the servers lacked, about | 0% | 2% | 10% | 21% | 29% | 37% |
|---|--:|--:|--:|--:|--:|--:|
| build | new | 0.2.0 | 0.2.0 | 0.2.0 | new | new |
| mean miss, ms | 0.7 | 1.8 | 7.4 | 15 | 30 | 55 |

That is one curve, and the new code drew its two worst moments. This is an inference, as servers that rest from polling also use less. No disturbance of ours gave 30 ms, but [the host did again](#whole-runs): 9.7 ms at 9%, and 27 at 24%.
Those lie somewhat above 0.2.0's, which has no witness to pay for. No unpinned run met such a moment.
A host that takes 3% now gives 1,400 to 1,900, where a quiet one gives 500. So figures of the peak compare only within a run.

## What was kept

- **A flash read that was due yielded first** (e5fea32a). It has no ready socket, so the lane took it for work that can wait.
- **A coordinator's answer was read many times** (e5fea32a). Its socket is level-triggered, and each round that put it off listed it again. We found it by counting: on eight cores, servers made 1.69 receives for a read, and now make 0.77.
- **A coordinator on a shared core gathers notes for up to 1 ms** (4848b52c). Its rounds had two notes each, and by our estimate a server paid 20 µs to wake it.
  [Long rounds](a-loop-for-notes.md#measured) cost writes where cores are to spare, so a yield decides. The trial counted the servers of the last 5 ms instead, which would slow a lone writer.
- **`up` deals by load** (efe74ac9). Servers answer 7,000 to 26,000 reads a second, and a hot one with any neighbour needs more than a core. While the cores are busy, `up` asks for the status every second.
  This helps only a cluster on one host.

| one quiet run | mean miss | hit p50 | p99 | servers' µs for a read | mean write |
|---|--:|--:|--:|--:|--:|
| before | 534 | 230 | 3,238 | 36.9 | 4,762 |
| only: no yield before a due read | 509 | 228 | 2,972 | 36.8 | 4,823 |
| only: answers read once | 546 | 250 | 2,920 | 37.2 | 4,923 |
| only: rounds of 0.5 ms | 507 | 231 | 3,708 | 35.7 | 5,052 |
| the first two, and rounds of 1 ms | 413 | 197 | 2,485 | 35.1 | 5,214 |

Alone, the first two are within the noise. They stay as they only remove waste.

| three runs on another host | mean miss | hit p99 | mean write |
|---|---|---|---|
| before | 640, 481, 428 | 4,595, 3,266, 2,416 | 5,512, 5,325, 4,924 |
| those three | 488, 469, 348 | 2,331, 2,738, 1,467 | 5,665, 5,717, 5,147 |
| **and dealt by load** | 463, 426, 317 | 2,875, 10,285, 969 | 5,445, 5,700, 4,798 |

## Whole runs

c26a2cdb then ran `goal peak --duration 2s --ram 26MiB`, with its changes switched off in a random order. The host was busy for the first half, so **these runs cannot rank the waits.**
They do show that the yield finds a shared core: in quiet runs the coordinators and other threads took 2.0 µs for a read, and 3.3 to 3.5 without it. Cells are the mean miss, a hit's p99 and the servers' cores.

| switched off | first round | second | third |
|---|---|---|---|
| nothing | 1,952; 20,824; 18.2 | 6,460; 99,549; 17.6 | 452; 1,666; 19.0 |
| dealing by load | 6,609; 73,990; 17.2 | 2,594; 26,280; 17.9 | 561; 2,208; 19.2 |
| long rounds | 4,809; 60,260; 17.7 | 3,837; 41,026; 17.5 | 546; 2,879; 18.6 |
| all four | 26,913; 260,309; 14.2 | 489; 1,904; 18.6 | 916; 11,993; 18.5 |
| those and the meters' change | 9,741; 122,552; 17.0 | 457; 1,714; 18.7 | 540; 2,425; 18.6 |

Since efe74ac9 the meters of `bench` and `onecopy-compare` keep off the nodes' cores, and yield as they read. **That can help only the benchmark,** and an older build's `bench` lacks it.
No gain from it shows above, and the slices ran without it.

With a server killed, the longest read took 162, 62 and 32 ms, and with no fault 310, 23 and 24.

## What lost

The first four are beside the last row above.

| option | mean miss | |
|---|---|---|
| a write's answer waits 1.5 ms for a read's | 410, 392, 332 | writes take up to 0.7 ms longer, and so do the reads behind them |
| notes 2.5 ms apart, not 5 | 487, 428, 343 | writes take 0.7 to 1.1 ms less. It is the same trade the other way |
| `SCHED_BATCH` for all threads but lanes | 436, 403, 326 | within the noise |
| turns of 300 µs, not 100 | 439, 480, 321 | the same |
| servers sleep while their core is shared, unpinned | 1,036 against 562 | the host then took 6% of the CPU, not 1%: it is slow to resume a core that has halted |
| they never poll | 1,187 | the same |
| that, with an idle-class thread spinning on each core | 1,215 | the host took 1.5%, and the wake-ups still cost more than they save |
| no rests from polling, with 5% and 25% taken | 1,321 and 5,245, against 1,044 and 6,804 | no clear gain, and it starves beside a compiler |
| a time slice of 100 µs, beside the pinned loop | 884 against 1,095 | three slices each; not pursued, as a server has its machine to itself |

## A twelfth's tail

A request waits 7 µs on average for its lane to look, so long rounds are not the cause. With a look at the sockets between all steps of a round, a hit's p99 went from 165 to 160, and with polling coordinators too, to 153.
The changes above did nothing there: 160 and 177 without, 165 and 174 with. Our p99 is 3.4 medians and the bare messages' 2.7. To reach 1.2 times theirs, the median of 48 must fall to their 36.

## The reads that wait for a write

They would be hits in the node's own cache, and would reach no server even if writes took no time. `bench` cannot know that when it sends one, so it counts an arrival. The servers see 440,000 reads of 500,000 for that reason alone.

Such a read cannot be answered sooner. A node's calls on a block take effect in order, which rules out the old bytes, and the new ones may yet be lost. Writes of one block are already pipelined and combined.
So their number follows a write's wait, most of which is the 5 ms between a crowded server's notes. Halving that gave 3,000 to 6,000 reads more.

## What is left

No function of ours has over 1% of a lane, but for copies. Sends and receives are two fifths of its work, and we estimate that writes cause a third of all.
We would next shorten the node's side, which is the fuller one, and then try to send one note for all servers of a host.
