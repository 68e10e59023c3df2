# What the tools say of damage

On 0.2.0 a server could fail every read while `status` said `healthy` and `ok-to-stop` approved its partner. Servers now report, for
each shard, the blocks that they owe and those that are lost, and whether their disk fails most reads.

| question | options | chosen |
|---|---|---|
| A fourth verdict, `damaged`? | It is clearer, but scripts match the three that there are. | `degraded`, with the cause in the first line and a `damage` object |
| Does repaired damage count against `healthy`? | Then one flipped bit would block every rolling restart until that server was restarted. | No. It leaves the warning `disk-errors`. |
| May a server stop if its partner owes only blocks that are lost anyway? | It seems harmless, and would let upkeep go on. But "lost" means only that the last search failed, and a stop is often followed by erasing the disk. | No. The operator first rewrites or discards the blocks. |
| Who counts a lost block in the metrics? | Both holders mark it, so a sum would double it. | The primary |
| An alert on `increase(failed_reads)`? | Prometheus sees no increase in a series that starts above zero, and a start is when bookkeeping damage is met. | The total since the start |
| Exit code of a salvaged export | A code of its own would tell it from a failure, but every command has only 0, 1 and 2. | 1, with the list on standard output |

`drain --wait` used to end with "erase its directory". With lost blocks the drained server keeps its copies, so it now fails instead.

None of this knows of damage that no read and no scrub has met. `ok-to-stop` does not test the disk that remains.

## Damage in `chaos`

It writes into the file of a running server, so a slot can change hands between the look at the index and the write. Damaging
different blocks on both disks could then hit both copies of one. Freezing the server meanwhile would avoid that, but a freeze of 750 ms is a failover.
So only one disk is damaged at a time, and the next fault waits until every file is whole.

The load alone makes a poor witness: it overwrites even its coldest block about every 16 s, by calculation, which would hide both a
loss and a missing repair. So a second volume is filled once and left alone.

The first check of the files failed on servers that had never been damaged, with about 300 bad blocks each. It read the index and then the
slots, and the load reused slots in between. It now reads the index again, and leaves out the blocks whose version has changed.
