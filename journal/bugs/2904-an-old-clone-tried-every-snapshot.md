# 2904: a clone of an old snapshot tried every later snapshot for each block

**Found by** an independent test of 0.6.0 at its limits, with `limits/listing_a_clone_hangs_every_lane.py`.

**How it showed.** Four clones were exported after 2,000 later snapshots and an overwrite of the original. Shards changed their members 640 times, and a call waited 6.7 s.

**Cause.** A block is read from the first snapshot that has kept it, and the server found that by trying each. A page of a listing did so for 1,024 blocks in one turn. Reads of a snapshot and folds had the same walk.

**Fix.** Each shard's index has one more word for each stripe, sorted by the stripe's number and then its id, with a bit for each block. One binary search gives the ids that have a block.
It is only a hint: each id is checked against the index itself. A primary adds the keeps that are still in its log.

| option | why it lost |
|---|---|
| Bound a page by its look-ups | No lane would hang, but each read of such a clone would still take thousands |
| A binary search of the cuts for the block's version | That finds the last keep, and the first is wanted |
| Skip the snapshots that have only a marker in the shard | It would pass the case, and help no volume that is written between its snapshots |
| The word only for snapshots' ids | A store knows a snapshot only by its marker, which a resync may bring last, and a loss may take |

**Tests.** `one_keep_is_found_among_thousands_of_snapshots_that_have_its_neighbours`, and that script. In one run all four exports ended, no shard changed its members, and the longest call took 0.1 s.

**Cost.** Nine bytes for each stripe, also of plain volumes and of discards, and one more binary search in a block's first write and in its replay.
`store_bench index` with 100 million dense blocks has 22.9 resident bytes for each, where it had 22.4, so the manual now allows 23. A replay of 40 million took 9% more samples of `perf`.
Opening 30 million took 4.5, 6.2 and 6.4 s, against 4.7, 5.7 and 5.9. With 100 million on two crowded cores it took 38 s against 22, once each and beside other loads.
