# Holding the Larkspur peak on one machine

The [baseline](baseline.md), b3e3d2f, did not hold 500,000 reads a second: waits were 6 to 10 ms, while six of 32 cores stood idle.
[Performance](../docs/performance.md) has today's figures. Those here are RAM hits as p50 / p99 in µs, from single runs
of 2 or 3 s on 32 EPYC cores with nothing else on the virtual machine. Its host had other tenants, and like runs differ
by up to a factor of two, so only large differences count.

## Who gets a core

A node needs about 24 µs for a read, which is all of a core at this rate, and it got 0.8 of one. The kernel counts a
polling server as a full load. With `--ram 52MiB`, and polling for 50 µs unless shown:

| | reads/s | RAM hit | servers' + nodes' cores |
|---|--:|--:|--:|
| left to the kernel | 422k | 8,585 / 39,813 | 14.9 + 9.5 |
| the same, polling for 2 ms | 431k | 6,316 / 30,687 | 20.6 + 9.4 |
| a core for each node, servers pinned to the other 20 | 478k | 1,023 / 4,506 | 18.2 + 11.7 |
| the same, polling for 2 ms | 487k | 560 / 3,109 | 19.8 + 11.9 |
| the same, servers free among the 20 | 478k | 442 / 5,030 | 19.6 + 12.0 |

**Chosen:** the last, since a server can then leave a core that something else takes. `up` keeps off the cores that
nodes will need, and `bench` takes the cores that the servers keep off (`tools/launch/src/cores.rs`). Neither touches
the other's processes, and a cluster that has cores enough, or far too few, is left alone.

Pinning a lone node was a mistake: one hit at a time over 36 servers went from 70 to 107 µs. The likely reason is that
the kernel otherwise wakes the server on the node's own core, which is awake. So nodes are pinned only when they need
most of the free cores.

## Resting from polling did harm

A loop rested after any yield of over 1 ms, taking it for a thread that computes ([polling](polling.md)). At the peak
that was a neighbouring server in a burst, or the host. With `--ram 13MiB`:

| | reads/s | RAM hit |
|---|--:|--:|
| rest after one long yield | 451k | 455 to 602 / 5,620 to 6,115 |
| rest after two within 20 ms | 453k | 543 / 6,140 |
| never rest | 479k | 271 / 2,443 |

Never resting is ruinous beside a database. So a loop now yields every 100 µs even if it has work, and rests only after
three long yields that took over a third of its time. On a noisier day that gave 414 / 3,897, against 585 / 9,495
without the forced yield.

## Tried and left out

| idea | result |
|---|---|
| Reno in place of BBR | No difference that single runs could show. [A finer method](node-cpu.md) later found one. |
| Re-pinning servers by their load, which ranges from 0.7 to 1.65 times the mean | 219 to 359 at p50 against 439, but no gain once the rests were gone |
| `pause` between polls, for a sibling hardware thread | 461 against 455 |
| Huge pages for the heap | 280 against 219 to 359 |
| A node that takes two sockets a turn, and checks answers sooner | 705k against 661k in a closed loop, and 670k against 674k in an open one |
| A node that sends between any two turns | The p99 of lateness halves and no wait falls. Past saturation it batches less: 596k against 674k. |
| Fewer bare acknowledgements | They are 13% of segments. A trace shows one whenever two messages in a row go the same way, sent from inside `recv`. We know of no socket option that stops it. |
| `io_uring` | Not built then, and [no gain](cheaper-messages.md#io_uring) later. Entering the kernel is 1 to 3% of the profile, and the rest would stay. |

A yield between two loops on one core always handed over, in 3.6 µs, so a suspicion that the scheduler ignored some
was wrong.

The background thread of a node woke for every deadline of the engine, and took its lock from a caller that was about
to meet the same deadline. Without that, the p99 of one hit at a time went from 63 to 57.

## How long to poll

At 228,000 reads a second, with the cores divided:

| `poll` | RAM hit | servers' cores |
|---|--:|--:|
| 0 | 188 / 1,902 | 13.4 |
| 50 µs | 164 / 1,902 | 15.0 |
| 500 µs, the default | 78 / 1,168 | 19.8 |
| 5 ms | 78 / 1,018 | 20.0 |

5 ms also takes one hit at a time over 36 servers from 97 to 46 µs, but burns 20 cores for one caller. It stays at 500.

## What is left

The profile is in [the figures of 0.2.0](figures-of-0.2.0.md#goals-that-were-missed-and-what-we-meant-to-try). It is flat, and two thirds of it is
the kernel's. A read makes about 2.6 TCP messages, counting its share of writes and recalls, and one `send` takes about
9 µs here, half of it the receiver's side of TCP. That is far more than between two threads that only talk to each
other. We put it down to 432 pairs of sockets moving between processor caches, but had no hardware counters to show it.
