# 2903, 2906 and 2307: scattered blocks and empty snapshots passed the bound on memory

**Found by** independent tests of 0.6.0, at its limits (2903, 2906) and of its snapshots (2307).

**How it showed.** 80 snapshots with 3,000 random writes after each cost a server about 440 bytes for each kept block, where the manual allowed 22. Clones and thin volumes did the same.
An empty snapshot cost 27 KB with 256 shards, and 0.6 MiB with two tiers.

**Cause.** The index was sized for a few dense volumes. It took a leaf of 328 bytes for each stripe, and a list with 72 bytes of sums for each id in each region.
Two tiers added 2 KiB of sums for each id in each shard. Every snapshot is an id, with a marker in every shard.

**Fix.**

| part | now |
|---|---|
| a region | Has one sorted list for all ids, and one digest |
| a stripe of up to six blocks | Has no leaf. Each block is 29 bytes in a second list of its region |
| an id in a shard | Takes 12 bytes. From 256 blocks on it keeps its regions' digests, so that it can be dropped without a walk |
| two tiers | Add their own sums up, and take off only the disk's blocks that flash hides |

A look-up is one binary search where it was two, and a second one for a block that has no leaf.

| option | why it lost |
|---|---|
| Pools of short leaves, one for each length | A volume that fills at random passes through all of them. By arithmetic their empty space would then add half to a dense index |
| An index for each id | A resync lists by region, so it would try every id in every region |
| Copy a dropped volume's entries out at once | That is 29 bytes for each scattered block, in one turn. A large one is hidden instead, and leaves a region at a time |

**Tests.** In `processes/store/src/index/tests.rs`, a block takes under 64 bytes with any number of neighbours and of blocks an id, as does a marker, and a dense one 22 in any order of filling.
Another test there holds the index to a plain map. `only_a_block_that_hides_one_of_the_disk_takes_memory` has the tiers.

**Measured** with the first cases, once each on the debug build. Their limits are unchanged.

| case | before, MiB | after | allowed |
|---|---|---|---|
| `kept` | 115 | 56 | 92 |
| `clones` | 111 | 55 | 92 |
| `thin` | 126 | 44 | 86 |
| `empty` | 92 | 46 | 80 |
| 300 snapshots on two tiers | 207 | 38 | 85 |

The manual's rows come from a server's anonymous memory, in steps, once each.

| step | bytes for each |
|---|---|
| three times 150,000 blocks, 16 apart | 84, 49 and 42. The first also begins most regions' lists, which the row for shards covers |
| the same with 100,000, all on flash | 126, 105 and 84, with the index |
| three times 50 snapshots, in 4,096 shards | 77, 54 and 51 for a marker |
| 4,096 shards against 256, with eight blocks in each | 38,000 for a shard |

**Cost.** The manual has new rows for a scattered block, a snapshot, a shard and a block on flash. A block's first write moves up to 29 bytes for each scattered block of its region, where it moved 12 for each stripe.
