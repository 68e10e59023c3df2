# RAM between lanes

A hit may take no shared lock, so each lane needs slots, an index and a policy of its own. Equal fixed parts would waste half of
RAM with 16 lanes, of which 8 lead nothing, and would starve the lane that leads twice as much after a failover.

| option | verdict |
|---|---|
| one arena with a shared free list | A full cache has no free slots. Taking a victim from another lane means a message for each eviction. |
| equal fixed parts | See above. |
| pieces, by the shards led | Right on average, since blocks are hashed to shards. It loses when the data nearly fits. |
| **the same, and lending what is vacant** | chosen |
| also equalising the age at which lanes evict | Not built: full lanes are within 0.4 points of one lane without it. |

The hit share in `rules/server/src/ram/tests.rs`, with 4,096 slots and 8 shards. So small a RAM shows chance at its worst.

| data | 1 lane | 3 | 8 | 16 | 8, no lending |
|---|--:|--:|--:|--:|--:|
| 93% of RAM | 100 | 100 | 99.96 | 99.96 | 98.72 |
| 4 times RAM | 56.8 | 56.9 | 56.5 | 56.1 | 56.6 |
| 93% of a volume's limit | 100 | 100 | 98.7 | 98.8 | 98.6 |
| 8 times that limit | 43.1 | 43.1 | 42.8 | 42.7 | 42.7 |

In the third row a lane keeps only 8 slots free, and its use seems to swing by more than that between two ticks.

A piece is a mapping of its own, 1/64 to 1/32 of a lane's even share, so it is owned and needs no `unsafe`. Neighbouring
mappings merge: with pieces of 2 MiB, all of a 256 MiB arena was in huge pages. A server with one lane has no pieces.

Slots stay numbered from zero, and a lane gives up its last ones. Dropping their blocks would lose hot ones while other slots
are vacant, as after a hand-back. So they compete for the slots that stay, 1,024 at a tick. A void copy is never moved, since it
could land behind the sweep and come back to life. The policy's history keeps its first size, as it holds only fingerprints.

A volume's limit is divided by the same function, and a lane takes only what others have given up. The last row was at first
37.8% in lanes. We suspected the limits of swinging, but three lanes with steady limits lost as much. A miss counts against the
forecast unless its volume is at its limit, and after a hit a lane stays one short until its own next eviction. So the forecast was
blamed for the limit, and the policy fell back to LRU. Within a sixteenth of the limit now counts as at it.

Room for smaller slots: `memory.rs` alone knows where a slot's bytes lie.
