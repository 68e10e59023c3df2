# 2901, 2902: discards after a snapshot shut other writers out, and passed the bound on memory

**Found by** an independent test of 0.6.0.

**How it showed.** Twelve nodes discarded 540,000 blocks of a volume that had a snapshot. A light writer of another volume waited for 9 s (2901). With 96,000 blocks, a server peaked at 187 MiB of 90 (2902).

**Cause.** A discard needs no credit, and brings no block. But it makes the primary keep the old one. Those blocks were counted against the lane's 1,024 and never refused by that limit, so they filled 512 places in each shard, and only other writes were turned away. The blocks of folds and flattens were not even counted.

**Fix.** Every block that a primary writes by itself asks the lane's limit, and holds a place until it commits. Those that no credit covers share half of the places, as a lane gives credit for the other half. They take their place before the old bytes are read, so little is read in vain.

**Not chosen:** credit for discards. It would change the node and the wire, and would not cover folds and flattens. The plain limit alone would have left only the 64 places of light volumes to others.

**Test.** `discards_after_a_snapshot_keep_few_blocks_at_once_and_shut_no_writer_out`, in the simulator, counts the blocks. It fails without the guard `OwnWritesAreAdmitted`. limits/discards_after_a_snapshot_shut_other_writers_out.py has both cases.

**Cost.** A map entry for each copied block. The discards did not get slower. These are single runs of the script, on three cores of a crowded host, with the stores on tmpfs:

| | before | after |
|---|--:|--:|
| 540,000 blocks: the discards | 40.9 s | 24.5 s |
| the light volume's longest write | 5.6 s | 0.2 s |
| a server's peak, of 128 MiB | 200 | 79 |
| 96,000 blocks: a server's peak, of 90 MiB | 142 | 60 |

The speed of large folds and flattens, which now copy 512 blocks at a time in a lane, was not measured.
