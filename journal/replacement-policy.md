# One replacement policy for both levels

## The problem

Once a RAM hit is fast, a miss's mean wait is set by the share that reaches flash. With CLOCK in the nodes and LRU in
storage RAM, exclusion saved only 8.5% of the flash reads of inclusive LRU on three public traces, with the caches at
Larkspur's shares of the data. Belady's bound saves half.

Figures are flash reads as a share of inclusive LRU's, after the first fifth of the accesses, on 3 servers. A pair is
for caches of 2.56% + 23% / 12.8% + 12.8% of the data. The traces are OLTP and P6 (Megiddo and Modha; Hsu, Smith and
Young) and orm-busy (headissue GmbH). "Tuning" is six built-in workloads on one node.

## What was tried

The options ran in a throwaway simulator, the first group with exact history and LRU nodes.

| storage RAM | traces | tuning | what it showed |
|---|--:|--:|---|
| LRU (DEMOTE) | 0.92 | 0.93 | |
| reads that fade, half-life of 1 turnover of RAM | 0.877 | 0.879 | |
| the same, 4 turnovers | 0.818 | 0.787 | hardly better than LRU on `loop` or `drift` |
| the same, 16 turnovers | 0.865 | 0.799 | best on orm-busy, but 36% worse than DEMOTE on `drift` |
| learned rate of return, by frequency and age | 0.795 | 0.689 | `loop` falls from 0.98 to 0.53 |
| the same, with the last gap | 0.801 | 0.682 | |
| the same, with hits, a short-term frequency, the stripe's heat, sequence | 0.812 | 0.670 | more to learn, and no more to know |
| the same, counting time in flash reads, not evictions | 0.842 | 0.685 | |

No half-life suits every load, and no fading count keeps part of a loop. So the policy learns. It ranks by hits for
time in the cache, as LHD does (Beckmann, Chen and Cidon, 2018). But the directory also sees the blocks that RAM did
not keep come back, so nothing has to be kept only to learn from it.

**The wrong guess** was that more features would reach the goal of 0.75. Added one at a time to frequency, the
block's region, its gap before last, its age since first seen, its neighbours' heat and whether it was read in
sequence all left the traces between 0.792 and 0.796. Most of OLTP's flash reads are of blocks never seen before, and
no option took it below 0.90. So the product has a plain table of 110 classes by 28 ages, not a model.

| node, both levels at 12.8% | traces | tuning | misses at the node, against LRU |
|---|--:|--:|--:|
| LRU | 0.479 | 0.618 | 1 |
| CLOCK | 0.480 | 0.616 | 0.98 |
| probation of a tenth, as in S3-FIFO, with no ghosts | 0.477 | 0.583 | 0.88 |
| the same, and the grant lets a block skip it (chosen) | 0.475 | 0.589 | 0.86 |

Without the grant's word, blocks that return just too late for probation would never replace a main queue that has gone
cold. The server's history stands in for a ghost queue, at no cost to the node.

Records for 4, 6 and 16 blocks a slot gave 0.804, 0.805 and 0.805. Samples of 16, 64 and 256 gave 0.811, 0.804 and 0.804.

## Loads made to hurt it

A hot set that is replaced all at once is LRU's best case, and a scan that runs alone is its worst. At first they look
the same: the old blocks fall silent and new ones pour in. These are flash reads against DEMOTE's.

| step | hot set replaced after 40 reads a block | loop replaced after 8 laps | re-reading after a lone scan |
|---|---|---|---|
| first version | 1.35 / 1.30 | 1.14 / 1.35 | |
| ages not yet seen carry on from the last one seen | 1.31 / 1.26 | 1.14 / 1.36 | |
| a rate keeps at most 100 returns; the main queue drains while unused | 1.16 / 1.26 | 1.01 / 1.01 | |
| rates fade in 5 turnovers, not 3, and trust the guess less | 1.03 / 1.12 | 1.01 / 1.00 | 0.98 / 0.41 |
| a floor by frequency, and a watch on blocks read once (chosen) | 1.09 / 1.16 | 1.01 / 1.00 | 0.02 / 0.07 |
| the same, falling back to LRU while LRU would have hit more | 1.04 / 1.07 | 1.01 / 1.00 | 0.07 / 0.26 |

The lone scan was found by a test, not foreseen: in the warm-up every new block had come back, so the scan's blocks looked
like the best in the cache. Watching every level for such a surprise, not only the blocks read once, threw the paused hot
set out instead. The fall-back to LRU is a second policy that still misses the goal of 1.02, so it was left out.

This first policy is the one measured in the next two sections. [Leaning towards LRU](leaning-towards-lru.md) takes it
further, and has the goals' present figures.

## Where it ended

`onecopy plan --trace FILE --skip 20% --ram 23%`, and `--cache 12.8% --ram 12.8%`; likewise `--workload NAME`, on 4 nodes.
The last four workloads are for validation: their figures were first seen after the policy's last tuning.
The last column is the wait for 1,000 accesses.

| load | DEMOTE | onecopy | Belady | onecopy's wait |
|---|---|---|---|---|
| arc-oltp | 0.971 / 0.852 | 0.910 / 0.801 | 0.664 / 0.583 | 0.932 / 0.866 |
| arc-p6 | 0.866 / 0.282 | 0.779 / 0.253 | 0.442 / 0.144 | 0.961 / 0.552 |
| orm-busy | 0.911 / 0.646 | 0.691 / 0.513 | 0.429 / 0.305 | 0.873 / 0.699 |
| **geometric mean** | 0.915 / 0.537 | 0.788 / 0.470 | 0.501 / 0.294 | 0.921 / 0.694 |
| larkspur | 1.145 / 0.886 | 0.807 / 0.627 | 0.481 / 0.369 | 1.141 / 1.153 |
| shared-index | 1.316 / 0.934 | 0.665 / 0.449 | 0.426 / 0.278 | 1.165 / 1.175 |
| tenants | 0.937 / 0.744 | 0.738 / 0.598 | 0.448 / 0.356 | 0.800 / 0.699 |
| table-scans | 0.941 / 0.762 | 0.720 / 0.584 | 0.464 / 0.367 | 0.807 / 0.718 |
| loop | 0.991 / 0.951 | 0.537 / 0.594 | 0.456 / 0.437 | 0.684 / 0.707 |
| drift | 0.940 / 0.749 | 0.831 / 0.634 | 0.458 / 0.365 | 0.845 / 0.720 |
| write-bursts | 0.942 / 0.732 | 0.529 / 0.425 | 0.245 / 0.190 | 0.713 / 0.565 |
| **geometric mean** | 1.022 / 0.818 | 0.680 / 0.553 | 0.417 / 0.328 | 0.862 / 0.792 |
| shifts | 1.035 / 0.854 | 0.906 / 0.699 | 0.480 / 0.368 | 0.942 / 0.926 |
| orders | 1.155 / 0.885 | 0.856 / 0.612 | 0.607 / 0.459 | 1.084 / 1.243 |
| joins | 1.050 / 0.674 | 0.457 / 0.473 | 0.376 / 0.239 | 0.831 / 0.789 |
| night-batch | 0.950 / 0.782 | 0.819 / 0.696 | 0.470 / 0.374 | 0.917 / 0.840 |
| **geometric mean** | 1.045 / 0.795 | 0.734 / 0.613 | 0.476 / 0.350 | 0.939 / 0.934 |

With 36 servers, each learning from a small part, the traces' mean is 0.793 / 0.497. Where nodes share hot blocks, the wait
is longer than with inclusive LRU: that is the price of one copy, which no policy removes.

| goal | measured | |
|---|---|---|
| 25% fewer flash reads at Larkspur's shares | traces 21%, validation 27% | missed, met |
| half as many at 12.8% | traces 53%, validation 39% | met, missed |
| at most 2% worse than DEMOTE | at least 6% better on every load above; up to 16% worse when a uniform hot set is replaced all at once | met, missed |
| a cluster within 2 points of `plan` | `bench --trace`: within 0.1 on each trace, at both sizes; `larkspur` on 12 + 36: 26.0% of misses to flash, against 25.9% | met |
| a whole scan costs under 2 points | replayed beside `larkspur`: 0.1 points of its misses if marked, 0.5 if not (DEMOTE: 12) | met |
| within 5 points, 10 s after a hand-back | 4 servers, one killed for 60 s: 74.1% of misses hit before, 70.0% in the hand-back's second, 73.7% 3 s later | met |

On a machine so overloaded that flash answered before peers did, the same `larkspur` run sent 28.9% to flash.

`larkspur` on 12 + 36 with 2 GiB, before and after: 28.2% and 26.0% of misses reach flash, which is 173 and 148 reads for
1,000 accesses, since nodes also miss less (65% and 61% of reads).

## A volume's limit

The policy gives RAM to whichever blocks promise the most hits, so a busy volume can take nearly all of it. `volume ram-limit` caps one volume's share, and is off by default,
since any cap takes RAM from the blocks that the policy would keep. `a_limited_volume_leaves_room_for_the_others` tests it. What the other volumes gain in waits was not measured.

## What it costs

On a busy machine, with 6,656 slots and with a million: 80 and 220 ns a read at the server, and 360 and 410 ns an
eviction. A hit in the pool takes 37 ns, as before. A slot of RAM has 72 bytes of bookkeeping, 24 of them history; with
LRU it had 60.

## Not built

- **Not shipping the bytes that RAM will decline.** `larkspur` has 3% of its evictions declined, too few to pay.
- **Reading ahead.** Scans make over a quarter of `larkspur`'s flash reads, and no replacement policy can save those. But a
  scan is promised to cache nothing. On the traces it would also flatter us, as OLTP numbers its blocks in order of first use.

## The policy in 0.4.0

**A server** remembers six blocks for each 8 KiB of its RAM, cached or not: how often each was read, how long it
last stayed away, and whether its last holder hit it. That sorts blocks into classes. The server keeps counting how
soon each class comes back, and values a block by the hits that it promises for its further time in RAM. So
a scan's blocks lose to those in use, a loop that does not fit is kept in part, and a hot set that has gone quiet
makes way. A block that was written and never read is worth little, and nothing once such blocks outnumber the others. So a bulk
load fills free RAM, and displaces nothing that is in use.

While RAM has room, every evicted block lands there. When it is full, a block replaces the least valuable of 48
others, or is **declined** if it is worth less than all of them. That is no dropped population: `status` counts it
as `declined`. A read that is marked as a scan changes nothing.

A forecast is wrong for a while when the load changes. So a server also keeps a score against plain LRU. Unless the
forecast is ahead, it gives up sooner the blocks that LRU would have dropped. On loads that suit LRU best, such as a hot
set that is replaced all at once, expect the flash reads of DEMOTE or up to 6% more, and up to 10% more for scans that
run back and forth. With less than about 10 MiB of RAM in a server, or none, the gap can be wider.

**A node** puts a new block on probation, in a sixteenth of its cache, and keeps it only if it is hit there. A block
that came back soon last time skips that, on the word of its grant. So do new blocks, while their server's forecast
is not ahead of LRU. The notice of a block's eviction returns its hits.

The history lives in memory. A new primary gets only [the list](../docs/protocol.md) of the blocks that were in RAM, with how
often each was read.
