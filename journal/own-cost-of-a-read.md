# What a read costs beside its messages

**Problem.** On a slow host (Zen 3) a read at the peak took 24 µs of its node and 36 of the servers, and
[the bare messages](measuring-the-goals.md) 18.5 and 21.7. [Cheaper messages](cheaper-messages.md) gave little. So where is the rest?

## Are there more messages?

No. We counted every message and every `send` of 4 nodes and 12 servers at 100,000 reads a second, by kind, in a build that is gone.
A node made 1.12 sends for each read and the servers 1.33, against 2.4 together for the bare pattern.

| for 100 reads | |
|---|--:|
| evictions, all riding with a request | 49 |
| writes, each with a record to the mirror and its answer | 10 |
| recalls that only borrow a block | 4.5 |
| other recalls | 0.9 |
| heartbeats and leases | 2 |

We had planned to tell nodes which evictions RAM would decline, so that those go without bytes. RAM declines 4% of them, so that was not built.

## The load generator

Half of a node's profile was outside the kernel, and half of that was `bench`'s own. Most of it was cache misses: each read streams
some 30 KiB through a processor's cache, so every table is cold. Shares of a node's samples on a busy Zen 5, one profile each:

| | before | after 8dec5b7 |
|---|--:|--:|
| the ledger and the look into the pool | 9.6% | 6.1% |
| histograms | 3.5% | 1.3% |
| checking every byte | 5.9% | 4.8% |
| the clock | 4.1% | 3.1% |

Accesses are now drawn ahead with their ledger entries prefetched, and waits enter the histograms 32 at a time. The stream and the checks are the same.
**This helps the benchmark and no user**, and it is in every comparison with 0.2.0, whose `bench` lacks it. The waits on that host were too noisy to show it.

A thread of its own for the checks would take more off the node's core. We left that, as it would only move the test's cost to the servers' cores.

## The compiler

[An earlier trial](node-cpu.md) could not tell fat LTO from noise. Three runs in turn at 46ba68e, on 32 cores of a Zen 3 with `--ram 13MiB`, for 3 s each.
RAM hits as mean / p50 in µs. The host took much CPU time during the first round, and some during the others.

| | first | second | third | build |
|---|--:|--:|--:|--:|
| thin LTO | 6,842 / 1,294 | 959 / 489 | 730 / 487 | 105 s |
| **fat LTO, one codegen unit** | 1,508 / 491 | 525 / 352 | 519 / 358 | 273 s |
| that, and huge pages for the heap | 3,343 / 745 | 697 / 380 | 508 / 361 | |

So a release build is now fat, and takes over twice as long. Huge pages gave nothing.

## Copies by `rep movsb`

One more copy of a block had [cost a quarter of the wait](cheaper-messages.md#copies) on Zen 3, and we suspected that instruction. So the peak ran with and without
`GLIBC_TUNABLES=glibc.cpu.x86_rep_movsb_threshold=1000000`, which has glibc copy with vectors. Three runs each in turn, on a Zen 3, as median and range:

| | thousands of reads/s | RAM hit, mean, ms | µs of work for a read, node | servers |
|---|--:|--:|--:|--:|
| without | 394 (375 to 444) | 21 (9.0 to 29) | 31.9 (27.6 to 33.2) | 52.4 (41.4 to 56.3) |
| with | 404 (373 to 434) | 14 (9.0 to 28) | 30.6 (28.6 to 33.8) | 51.0 (42.5 to 57.0) |

It settles nothing: the host took 14% of the CPU time, and the ranges are the same. A trial in slices of one run would stand such a host.

## What is left

In the compiler's runs a request was sent 84 to 137 µs late, and a hit waited 500 to 960. So the node's core is no longer the only queue: the servers' 20 cores spent
only about an eighth of their samples yielding. Both profiles are flat. The kernel has 62 to 69%, our copies of blocks 4 to 7%, and no other function of ours over 4%.

We would next read blocks straight into frames, skip the recall of a loan while the holder answers more slowly than flash, and try a profile-guided build.
