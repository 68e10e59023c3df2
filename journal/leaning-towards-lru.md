# Leaning towards LRU

## The problem

The [first policy](replacement-policy.md) was known to lose 16% to DEMOTE when a hot set was replaced all at once. The
goal is 2% on any trace. So we made up 52 traces: hot sets that jump, slide, half change or come back, with and without
noise and writes, on one to four nodes; stack-distance models; loops near each level's size; scans back and forth; phases;
cold starts. Each ran through `plan`'s models on 3 servers, with 8,000 blocks of cache split as at Larkspur, and split evenly.
Of those 104 runs, 28 were more than 2% worse than DEMOTE, and the worst by 39%. The generator was a throwaway.

There were three causes.

1. The forecast still believes in the old blocks, and turns the new ones away.
2. The nodes keep the old blocks in their main queues, while the new ones pass through probation.
3. **Not foreseen:** even when set to rank as LRU does, RAM lost 4%. A sample was 64 neighbouring slots. Vacant slots are filled in
   order, so a whole sample could be new blocks, with stale ones a little further on.

## What was tried

LRU needs no shadow cache. A count of the blocks that went away in each step tells how far back it would reach, in 4 KiB.
The **lead** is our hits beyond that reach, less our misses within it.

These ran on the first 42 traces. "Over" counts the 84 runs above 1.02 of DEMOTE's flash reads. "Usual" is the geometric
mean against inclusive LRU of three public traces and seven tuning workloads, at the two splits.

| each row builds on the last one kept | over | worst | usual | |
|---|--:|--:|---|---|
| the first policy | 19 | 1.39 | 0.713 / 0.526 | |
| without a lead, blocks beyond the reach count a quarter | 16 | 1.22 | 0.714 / 0.529 | the nodes are half of it |
| the same, but count nothing: a plain fall-back | 19 | 1.38 | 0.765 / 0.576 | it never finds out that a loop would pay |
| a quarter, and no probation without a lead | 11 | 1.12 | 0.715 / 0.523 | |
| samples spread over all of RAM | 6 | 1.07 | 0.715 / 0.523 | kept |
| a half | 7 | 1.06 | 0.713 / 0.519 | kept |
| a suspected scan restores trust | 11 | 1.19 | 0.714 / 0.521 | a new loop looks the same |
| a debt lowers the weight further, and lasts | 6 | 1.13 | 0.713 / 0.519 | kept: noise beside a hot set needs it |
| the weight drops at once, at 0.7 of the reach | 8 | 1.48 | 0.714 / 0.518 | |
| it falls evenly from 0.75 of the reach | 3 | 1.03 | 0.713 / 0.519 | kept |
| probation is skipped only in debt | 11 | 1.45 | 0.713 / 0.525 | too late |
| it is skipped only at servers whose LRU is full | 7 | 1.33 | 0.713 / 0.520 | servers that differ skew the nodes |

The best row had a cost that this table cannot show. A RAM that holds everything, or next to nothing, never earns a lead. So
its nodes did without probation: 7% more wait in the first case, 7% more flash reads in the second. Now only new blocks skip
it, all do only in debt, and a RAM under half of the nodes' caches has no say. That leaves 1 to 2% and 0.2%.

Four runs of 16 neighbours did about as well as the full spread, and were no quicker.

For fewer flash reads on the usual loads, we halved and doubled (or more) the reach of "proven", probation's part, the main queue's
turn, the fading of reads and the classes' doubt, and moved the half-life, the returns kept and the floor. None gained more than 0.2%.
Those goals need something new to know about a block, not more tuning.

## Where it ended

| against DEMOTE | runs | over 1.02, before and after | worst, before and after |
|---|--:|---|---|
| the 52 traces used for tuning | 104 | 28, 7 | 1.39, 1.09 |
| 44 held back, with 20,000 blocks | 88 | 26, 11 | 1.16, 1.06 and see below |
| the same with 1,500 blocks | 88 | 37, 11 | 2.41, 2.28 |
| 36 more, made after the rules were fixed, with 14,000 blocks | 72 | 25, 9 | 1.28, 1.10 |

Twenty reads were added to each count. Even so one run gave 1.56, which was 19 flash reads against 5 in 640,000 accesses. The 2.28 is a scan back and forth that only
just fits.

| goal | before | after | |
|---|---|---|---|
| at most 2% worse than DEMOTE | 28% on unseen traces | 10% | missed |
| 25% fewer flash reads at Larkspur's shares: traces, validation | 0.788, 0.734 | 0.788, 0.736 | missed, met |
| half as many at 12.8%: traces, validation | 0.470, 0.613 | 0.472, 0.617 | met, missed |
| `larkspur` on 12 + 36, in `plan`: share of misses to flash | 25.8% | 25.8% | |
| the same on real processes, at 50,000 reads/s on an overloaded machine | 27.1% | 26.8%, 26.3% | |

Some loads got worse. With even levels, re-reading after a lone unmarked scan costs 0.19 of DEMOTE's flash reads, not 0.04.
That is a choice: until its second lap, a new loop is a lone scan. A pure loop of 1.3 times the caches costs 0.39, not 0.27,
and we did not find out why. Two of the scans back and forth went from 0.87 to 1.05, and from 1.04 to 1.10.

With no RAM at all there is no history to speak of, and probation works alone. Then orm-busy reads 30% more than with
LRU, and OLTP 6% more. That is as it was.

## What it costs

Nothing for each slot, and 6 KiB a server. The first version added 9 ns to a read and 30 ns to an eviction. Searching
the history once, not twice, and without branches won back most of that. The rest came from a sample of 48, not 64, which
costs about 0.1% more flash reads. On a busy machine, medians of seven runs of the policy alone, before and after:

| slots | a read | an eviction |
|---|---|---|
| 6,656 | 67, 64 ns | 296, 271 ns |
| a million | 203, 193 ns | 272, 285 ns |
