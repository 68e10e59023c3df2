# 3016: an empty round cost more with every other replica

**Found by** an independent test of 0.6.0's replicas.

**How it showed.** A round with no block to send took 2.1 MB on the network alone, and 5.7 MB beside 100 replicas.

**Cause.** The list of volumes had each replica's cuts, and a round reads that list again and again. Each of its listings and folds also made 256 look-ups in every shard, even of an id that had nothing there.

**Fix.** The cuts left the list with [2404](2404-no-round-between-large-clusters.md). A listing passes only the regions that its id may have since [2907](2907-an-old-snapshots-export-listed-every-later-one.md).

**Test.** `backups/an_empty_round_costs_more_beside_other_replicas.py`, run once on each build.

| build | alone | beside 100 |
|---|---|---|
| 0.6.0 | 1.06 MB | 6.39 MB |
| now | 1.15 MB | 1.45 MB |

**What is left.** A round still reads the whole list, so each other replica costs it 3 KB, where it cost 53. The servers' CPU time was not measured again.
