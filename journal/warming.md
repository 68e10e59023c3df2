# Warm again after a restart

## The problem

Refilling 192 GB from evictions takes most of an hour. With four full servers and no load, a rolling restart of 0.3.0 left 64% of storage RAM's content, and none of an attached volume's. A crash or a full stop left none.

Hand-overs already passed a list. But the partner's RAM was full too, so the leaver's blocks pushed its own out, or were declined. Either way they were gone at the hand-back.

## The design

- **Warming takes only vacant frames.** What does not fit stays listed, and goes back with the shard. Under load, hits vacate frames, so the hottest guests still get in.
- **Each lane takes a census of its RAM,** 512 slots in a tick, and keeps a list for each shard. It uses that whenever it next leads the shard, which also covers a server that was only frozen.
- **One file for each shard.** The lanes may differ at the next start, and a server that does not lead a shard leaves its list alone.
- **An attached node clears each block.** Only it knows which buffers it holds without a grant. The test is the one that staging uses.

| option | why it lost |
|---|---|
| Save the list at `SIGTERM` | It misses crashes, and the hand-over has voided RAM by then. |
| Stream the list to the mirror all the time | It misses a full stop, and costs the link while all is calm. |
| Keep the list in the store's journal | It would be synced and compacted, and take its turn with writes. |
| Write a new file and rename it | ext4 then flushes it, beside the store's syncs. A torn list only leaves one shard cold. |
| Load an attached volume's blocks once the node has reclaimed its frames | It may hold buffers that have no frame. |

None of those was built. A clearance must end at any later request: the node can take the block and lose its grant while the load waits. `RequestEndsClearance` shows that in the simulator.

## Measured

Debug builds on four busy cores, with four servers of 256 MiB that were 95% full, and flash slowed to 250 µs. The share is of blocks in RAM, 10 s after the cluster was healthy.

| | runs | left |
|---|--:|--:|
| a rolling restart | 2 | 100% |
| the same, attached | 2 | 100% |
| one server killed | 1 | 100% |

## Left

- A lane loads at most 512 blocks in a tick, or 160 MiB a second, with up to 64 reads under way. That does not follow the disk's idle rate, and its cost to callers was not measured.
- A node that closes does not yet evict its cache. Its blocks come from flash once more.

## An idle engine (f8641eb3)

The runs above had few shards. With 320, an engine that made 20 calls a second kept 47% of storage RAM. Blocks were offered only in a shard where it had a session, which showed that it had started and knew the term.
It now names those shards as it renews its attachment, and offers go to that connection. It kept 100%.

## A minute away, at 8 GiB

The goal is that the mean of all reads is within a tenth of calm, 60 s after a primary that was away for 60 s has returned.
`tests/cases/load/a_primary_comes_back.py` killed one of three servers whose RAM was 90% full, under 42,000 uniform calls a second with 9% writes. It was a `quick` build on an idle EPYC, with tmpfs and flash slowed to 250 µs. Each size ran once.

| mean read, µs | calm | away | back for 0 to 10 s | 15 to 20 | 35 to 40 | 55 to 60 | 60 to 65 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 8 GiB a server | 68 | 142 to 388 | 208 to 295 | 90 | 87 | 82 | 74 |
| 2 GiB | 97 | 138 to 214 | 103 to 199 | 89 | 76 | 73 | 73 |

So it is at the edge at 8 GiB: 20% over calm just before the minute, and 9% just after. The smaller run's calm mean was disturbed by the larger one's fill, so it shows only the shape.

Nothing was changed. Warming is over in 15 s. We guess that the rest are blocks that the partners' RAM had no room for, or that were not in the last list, and that come from flash once each. The share of RAM hits was not recorded.
