# Why 0.2.0 was faster at the peak

The peak carried 436,000 reads a second of 500,000, with a hit's p99 of 8 ms. We ran 0.2.0 and ba8b06e3 in turn on a Zen 3 with Linux 6.18, under `perf`.
There were three causes. The scripts and switches are in commit fedd2fc8.

## The rate was never a shortfall

About 60,000 arrivals a second are reads of a page whose write, from the same node, is under way. They wait for that write, reach no server, and still count as arrivals.
A write takes 5 to 8 ms there, and took 1.2 in 0.2.0, which carries 480,000. So `--rate 570k` is the like load. We left the schedule alone, as published figures rest on it.

## A read costs more, though it makes fewer calls

| for a read | 0.2.0 | ba8b06e3 |
|---|--:|--:|
| nodes: sends, receives | 0.87, 0.77 | 0.83, 0.59 |
| servers: sends, receives | 1.09, 0.91 | 1.03, 0.91 |
| reads, writes and syncs of the store | 0.36, 0.36, 0.14 | 0.33, 0.39, 0.07 |
| context switches | 0.24 | 0.10 |
| wake-ups, and timers set for a sleep | 0.005, 0.007 | 0.030, 0.019 |
| coordinators: sends, syncs | none | 0.08, 0.012 |
| their share of the servers' cores | 0.1% | 6% |
| the servers' time outside the kernel, over that in `send` | 1.08 | 1.42 |

The last row is rough, as both profiles ran on into the deletion of the volume. So it is the witness and our own code, and not the count of messages. [A guided build](a-guided-build.md) wins that back.

## The tail is the scheduler's

Fewer switches and more sleeps, on cores that were never idle, pointed at the [rests from polling](polling.md). This is 0.6 s of a trace of every switch, in ms for all 36 lanes:

| | 0.2.0 | ba8b06e3 | guided, and no rests, on another host |
|---|--:|--:|--:|
| off the core for over 1 ms, after going to sleep | 323 | 3,298 | 0 |
| the same after a yield | 417 | 2,043 | 508 |
| what ran in those: another lane, for over 1 ms at a stretch | 356 | 1,670 | 75 |
| a coordinator's notes | | 130 | 125 |

A lane whose yields last long takes its neighbour for a thread that computes, and rests: it sleeps when idle, and never yields. But a full lane is never idle. It keeps the core until the kernel's tick, 4 ms later,
so its neighbour rests too. Each then tries again while the other still rests, and rests for longer. The store's threads and the disk play no part, as the peak is on tmpfs.

Without rests, a core still had three lanes in 4% of all spans of 5 ms. The kernel takes every polling thread for fully busy, so it cannot balance them.

Two runs each, as the mean miss and a hit's p99 in µs:

| change | without | with | |
|---|---|---|---|
| rests end at round times, so neighbours try again together (c1c7a914) | 1,753 and 11,640; 1,181 and 7,249 | 1,441 and 8,757; 915 and 6,746 | **kept** |
| no rests at all | the same | 2,519 and 29,638; 1,130 and 7,409 | and it starves beside a compiler |
| `up` deals its processes to the cores (26f3d58e), when guided | 979 and 6,561; 1,033 and 9,584 | 488 and 2,441; 554 and 2,760 | **kept** |

The first gain is within the spread of like runs, so we kept it for the trace and for its test. Dealing helps only a crowded `up`, and no cluster with machines of its own.
The bare messages and old releases do not get it. A dealt server cannot leave a core that another program or the host takes: while the host withheld 2% of the CPU, three dealt runs of ten had a p99 of 15 ms or more. Two of those had coordinators that polled, and one was at 570k.

## What gave nothing

In slices of one guided run, whose mean miss was 595 µs: a yield within long rounds (623), a yield after every round (549), and notes always 5 ms apart (505, at 3% fewer reads).

## What is left

Of a guided server's 43 µs with polling, `send` and `recv` take 18.7, polling 7.9, tmpfs 2.3, copies 2.1, the rules 3.5 and the store 1.4. A node's sockets take 13.2 of its 27.
Nodes are full at about 480,000 reads a second, and two servers flat out are held by their nodes too. Twice their rate would leave a node 9.5 µs for a read, and the bare messages take 17.
