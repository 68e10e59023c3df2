# Fewer packets, by waiting a little

**Problem.** On 48 separate machines Larkspur's shape stopped at 378,000 reads a second, and we had blamed the bytes: about
400 MB/s through each database machine's tunnel. From 12 to 200 machines a node's packets doubled at the same load.

## Finding the limit

All on 12 nodes of 8 cores and 36 servers of 4.

| guess | test | result |
|---|---|---|
| The bytes | Bare TCP in the same pattern, with 8 KiB down and 4 KiB up | 40,000 to 70,000 a second for each machine, where we made 31,000. With 200 bytes down and 32 up, only 80,000 to 127,000. So a packet costs about as much as a block. |
| `by-load` does not switch | Bytes that each node sent | It does, on the slowest machines. Flat out, `ship` gave 503,000, `by-load` 481,000 and `reload` 555,000. |
| The hot block's server, or a node's thread | `perf`, and the kernel's round-trip times | A server spent 40% of its time yielding. Of a hit's 6.6 ms, TCP's own round trip was 3 to 9. The queue is in the network. |
| The load is shared away | Misses against the servers' counts | Partly. Of 500,000 asked for, servers saw 372,000, as misses of one block share a request. |
| Too few in flight | `--depth 2048` for 512 | 481,000 for 421,000. |

## Requests that wait for company

A connection carries a request every 0.9 ms, each in its own packet, and so does each answer. We held requests back for
a fixed time. One run each, on one set of machines:

| held for | flat out, reads/s | at `--rate 600k`: reads/s | p50 / p99 of misses | packets/s from a node |
|---|--:|--:|--:|--:|
| nothing | 530,000 | 415,000 | 7.9 / 1,930 ms | 49,000 |
| 1 ms | 651,000 | 467,000 | 5.0 / 19 ms | 31,000 |
| 2 ms | 684,000 | 475,000 | 4.4 / 14 ms | 24,000 |
| 4 ms | 718,000 | 464,000 | 5.2 / 17 ms | 20,000 |

Waiting 2 ms made the median 3.5 ms shorter. But a fixed wait would ruin a 20 µs hit, and an idle 1 ms one. So the wait is a
part of the queueing that RAM hits have lately met, and four idle round trips at most
(`rules/protocol/src/node/congestion.rs`). On loopback it is never taken.

| part of the queueing | result |
|---|---|
| a third, and two round trips at most | Too little: a node fell behind at `--rate 600k`. |
| half | 519,000 and 525,000 at `--rate 700k`, with 30,000 packets a second |
| all | 521,000 and 532,000, with 23,000; a fixed 2 ms gave 514,000 and 530,000 |

We took three quarters. The wait itself counts as queueing, so a part under one is what makes it die away.
Holding the servers' answers for 0.5 ms too saved under a tenth of their packets and gave no more reads, so it was left out.

## What it got wrong

In the first run through a lost server, one node ran at half its rate for the last 10 s and fell 6 s behind, a minute after the
loss and with no failover. Flat out, hits in a node's *own* cache took 1.2 s at p99. They were queued behind writes: a block's writes go one at a time,
and a node writes its hottest row about 80 times a second at that load. So past 12 ms for a write, that row's queue grows
until it holds all the node's requests. One server's process had lost half its CPU time just then. Holding requests added up to 4 ms to
each such write, so a write with others behind it now leaves at once (da10645). The limit itself remains.

## Evictions and renewals

With 150 servers a connection carries a request every 150 ms, so an eviction that waits 2 ms meets none. It now waits two
such gaps, from 6 to 500 ms, unless the node is quiet (`traffic.rs`). A renewal goes along with any request once under 950 ms
of the lease is left. Alone it leaves at 625 ms, not 700. Later would halve the renewals, but a server takes 600 ms of silence
as a sign that it is cut off, and we left that rule alone.

At 200 machines and 1,000 reads a second, a node's packets fell from 3,030 a second to 2,390. About 1,000 of them are bare
acknowledgements, which no socket option delays past 40 ms.
