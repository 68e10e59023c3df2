# 735: servers grow while nodes come and go

Three servers with 24 shards and 64 MiB of data, one run each of a debug build. The figures are the growth of a server, as the mean of the three.

| load | memory, MiB | disk, MiB |
|---|--:|--:|
| one node, after 65,000 writes | 0.5 | 0.9 |
| the same after 580,000 | 0.6 | 1.1 |
| a steady node, and 300 that only read, for 0.1 s each | 0.5 | 0.7 |
| a steady node, and 300 that also write; every second one is killed | 1.2 | 2.5 |
| the same with 750 | 1.6 | 4.3 |

**Cause.** Writes alone level off, and readers add nothing to that. What stays of a writer is its receipts, in every shard that it wrote to: in memory, in the journal, and as room for a compaction.
That is inferred from these controls, with no heap profile.

**Not changed.** A shard keeps at most 5,120 writers and 30,720 receipts, so a soak of 683 nodes ends long before the bound. Forgetting them sooner would raise the version
below which a retry gets "outcome unknown", which a node that was only paused would pay for.

**It levels off.** Two servers with 8 shards, and 12,000 nodes that each write 384 blocks and close. One run, with f3621390, which frees a closed node's buffer.

| nodes so far | 1,000 | 3,000 | 5,000 | 6,000 | 9,000 | 12,000 |
|---|--:|--:|--:|--:|--:|--:|
| disk, MiB | 37.6 | 40.9 | 44.6 | 47.4 | 47.4 | 47.4 |
| memory, MiB | 39.1 | 40.8 | 44.8 | 45.7 | 47.3 | 48.0 |

The disk stops at the bound. Memory then creeps on at under a third of its earlier rate, by 1.2 and 3.4 MiB, which may be the allocator's. The manual gives the allowance.
