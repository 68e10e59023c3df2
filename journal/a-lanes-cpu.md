# What a hit and a write cost a lane

**Problem.** One lane answers 1.3 times memcached's hits, against a goal of 1.6. At the peak the servers take 41 µs for a read, where the bare messages take 21. And 0.5.0 seemed to have lost a fifth of 0.4.0's rate for one lane.

Unless a Zen 3 is named, figures are from a Xeon whose other cores were compiling. Whole runs there differ by a fifth, so we compared shares of a profile, two servers on one core at the same time, or ticks of one run.

## One lane, flat out

Each hit comes with an eviction, in batches of 16. The pair takes 6 to 7 µs when the host is calm.

| | % |
|---|--:|
| our copies: from RAM to the outbox, and from the inbox to RAM | 15 to 20 |
| the kernel's two copies | 9 |
| it zeroes each page before it fills it | 5 |
| waking callers | 5 to 11 |
| the rest of TCP | 15 |
| the eviction's checksum | 5 |
| the tables' cache misses | 12 |
| all our other code, of which no function has 2% | 25 |

**The roofline.** The kernel, the copies and the checksum are three fifths, and TCP needs them all. With no code of ours a lane would do about 2.1 times memcached. So 1.6 needs our own part halved, and that is spread over some sixty functions.

### Fetching a block while the rules run

A block comes from memory at 8 GB/s, since a core waits for only so many lines at once. [Prefetching all of it](reads-first.md#what-gave-nothing) had given nothing. In a loop that computes for 1.8 µs and then copies a cold block, the reason shows:

| the next block is prefetched in so many parts | none | 1 | 2 | 4 | 8 | 16 |
|---|--:|--:|--:|--:|--:|--:|
| ns | 2,884 | 3,131 | 2,902 | 2,506 | 2,357 | 2,326 |

One burst stalls for as long as the copy would. Only small parts, spread over the computing, overlap with it. Every second line, or two pages at once, did worse.
So each use of the RAM now prefetches a part of the batch's next block. These took turns by the tick, 140 ticks each:

| bytes in a part | none | 512 | **1,024** | 2,048 |
|---|--:|--:|--:|--:|
| CPU for a hit, median, ns | 6,527 | 6,486 | **6,196** | 6,470 |
| lowest quartile | 5,940 | 5,869 | **5,717** | 5,985 |

That is 4 to 5%. On a Zen 3, three such runs gave 8,718 to 8,515, 8,064 to 7,947 and 8,024 to 8,039, so 2% at most. It needs a batch, so it gives nothing at the peak or at a twelfth, where a request comes alone.

### Not kept

| option | gave | |
|---|---|---|
| The heap on huge pages, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=4194304` | Our code's time over the kernel's fell from 1.09 to 1.00, and from 1.15 to 1.06. That is 3% of a lane | Each thread's arena then takes megabytes, which the bound on memory does not allow for. A fault on a lane may also wait for the kernel to compact memory |
| One reading of the clock for a whole turn | Not built. All readings are 0.9% | |

## The fifth that was lost

On the Zen 3, 0.4.0 had done 132,000 hits a second (118 to 133) and 0.5.0 106,000 (92 to 108). We guessed that the guided build's counts were stale.
Here the two releases' own binaries have the same profile, and we could not make them differ:

| | 0.4.0 | 0.5.0 |
|---|---|---|
| both on one core at once: CPU for a hit, µs | 10.2, 13.8, 9.7, 9.3 | 10.7, 13.2, 9.0, 9.5 |
| in turn, 4 callers: thousands a second | 89, 102, 91 | 68, 84, 87 |
| that, under 0.4.0's `bench` | | 89, 95, 96 |
| 24 callers on 4 cores: CPU for a hit | 19.5 | 18.1 |

The second and third rows pointed at the node, which was a wrong guess. In a calmer minute 0.5.0 did 107,000 under its own `bench` and 106,000 under the older one.

On 32 cores of a Zen 3 it does show. These are guided builds with thin LTO, in turn, under `goal one-server --duration 1500ms`, in thousands of hits a second. "Now" has stale counts, and the trial's four sizes of a part.

| | 0.4.0 | 0.5.0 | now | memcached |
|---|---|---|---|---|
| one lane | 126, 131, 132 | 100, 110, 109 | 107, 107, 115 | 115, 104, 93 |
| a node's µs for a read, there | 11.4, 11.4, 11.1 | 12.5, 12.6, 12.5 | 12.5, 12.9, 12.8 | |
| eight lanes | 685, 647, 642 | 650, 587, 621 | 645, 595, 617 | 304, 308, 298 |
| one lane under `perf`, for 4 s, begun 1.5 s later: one run | 112 | 116 | 106 | |
| there, the share outside the kernel and the C library | 27% | 29% | 32% | |

**So the loss is real there, and we have not found its cause.** Both goals are missed: one lane does 1.0 times memcached, and eight do 2.0.

- It is not more system calls: each build made one send, one receive and one wake-up for 16 to 18 hits.
- Stale counts explain two points at most, by the last row. 0.5.0's profile does have more functions that were not inlined.
- The nodes lose a tenth too, and the longer runs under `perf` lost nothing. So we would next plot the rate against the time since the second server stopped, and pin the lane to each core in turn.

On that processor the kernel's copy into a socket is 11 to 13% of the lane, against 3% on the Xeon, and waking the callers is 12%.

## The peak

Six servers on three cores under `larkspur`, which the profiler overloaded, before [the census was sliced](a-lanes-pauses.md). Shares of a lane's time:

| | % | of which a write's |
|---|--:|---|
| sends to nodes and partners | 17 | the record, the mirror's answer, and the acknowledgement |
| receives | 8 | the same three |
| notes and their answers | 8 | all |
| commits to tmpfs, and the store's upkeep | 8 | all |
| ordering, mirroring and committing, in the rules | 12 | all |
| reads of tmpfs, and their answers | 11 | |
| reads, in the rules | 9 | |
| evictions | 7 | |
| the tick | 3 | |

So a tenth as many writes as reads take about two fifths. No part of a write is large: it is four messages, its share of a note, two copies to tmpfs and two checksums. Allocation is 2.4% of the lane, and look-ups in the store's index 2.6%.
**We made no write cheaper.** Only fewer messages would, and [holding them for company](reads-first.md) is already done where cores are short.
