# PostgreSQL: what a slot only keeps

A slot that nobody reads keeps WAL, and a logical one keeps snapshots' files too. On files that costs space alone. On a volume it cost each start ([1206](bugs/1206-a-start-read-all-kept-wal.md)) and each slot's save
([1207](bugs/1207-a-logical-slots-backlog-cost-its-square.md)), and once the disks were full nothing could free it ([1205](bugs/1205-a-slot-that-filled-the-disks.md)). None of the three fixes changes what 0.5.0 reads.
On a cluster of 0.5.0, an instance with two logical slots went back to the agent from before these fixes, and forward again. Both slots gave every row.

## A start

| option | verdict |
|---|---|
| Trust local files by inode, time and boot id, and keep their seals in a local file | It does nothing for a rebuilt directory or a clone. Not built. |
| Read the old WAL in a background thread | A standby that is ten segments behind would wait for a forgotten slot's terabyte, and each restart would read all that again. Not built. |
| **Fetch a segment when PostgreSQL opens it** | Chosen. |

A start reads the log as if it had been trimmed: from two chunks before the first segment that recovery or the archive needs. That is a state which the code knew already.
Older files that are missing are made empty, since PostgreSQL goes by names. Four places open old segments, and each now asks the agent first if the segment is below a mark in shared memory.

- A fetch lays the segment's pieces in the log's order, and reads on until a whole record has passed its end. No later piece can differ then.
- It never writes in place, as a checkpoint may rename the file to a future segment meanwhile. It exchanges it with a draft, which fails if the name has gone.
- It runs on the saver's thread, which is the one that trims. So a checkpoint or a slot's save may wait for one segment.
- WAL that is due for the archive is still read at the start, as some archivers take files that they were not given. A stalled archive therefore still lengthens a start. So do segments from before a `move`, which are compared locally.
- A start still reads one block of each 16 MiB, now in batches.

**A wrong guess.** That alone left 3.6 s against 2.0 with 1,568 MiB kept, and 4.0 against 2.8. The rest was PostgreSQL's flush of the whole directory after a crash: commits skip the local flush, so all that WAL was dirty.
With those files left out it was 2.6 s against 3.5. These are single runs of a debug build on crowded cores.

Once, by hand, an instance with segments of 4 MiB went through two crashes, two lost hosts and two promotions, each during or after a long record. Its 38 kept files were streamed before and after one more rebuild, which left 31 empty, and all were equal.

## A slot's save

It now lists only `pg_replslot`, without the spilled changes, and keeps the rest of the last listing.
Decoding starts from the snapshot at the slot's `restart_lsn` and makes the later ones again, so a skeleton has only that one. A new slot has none there, and a standby's copy of a slot may have become consistent through another's. Those keep all up to their confirmed position.

Moving the snapshots to the listing that only checkpoints store lost on paper: a start would still make every one.

The second poll after a backlog is the one that saves at each record. These are single runs of debug builds on crowded cores, so the agent's CPU says more than the time:

| records of running transactions | 250 | 1,000 |
|---|--:|--:|
| the agent's CPU before, s | 1.7 | 18.8 |
| after | 0.5 | 3.4 |
| the poll before, s | 17.8 | 96.1 |
| after | 6.8 | 46.7 |

What is left is a few flushes in a row for each save, locally and at the servers.

The root is still written whole, with about 35 bytes for each kept segment, or 28 blocks at 100 GiB. Splitting it needs a format that 0.5.0 would misread.

## Full disks

| option | verdict |
|---|---|
| Ballast that a start discards | Another volume can take that room, a snapshot keeps it, and recovery may need more. Not built. |
| Let servers take overwrites on a full disk | WAL behind a slot overwrites nothing. Not built. |
| Drop slots before the disks fill | That loses a consumer's changes without anyone's word. |
| **Discard first, and let the first checkpoint do the rest** | Chosen. |

A node cannot ask whether disks are full, so an agent whose write was refused leaves an empty file. The next start discards the chunks that no slot, archive or summarizer needs under the present settings, and the garbage.
Each chunk keeps its first block. So the log only has gaps before the redo point, which it knew how to pass, and a crash at any moment is harmless. The newest go first, as a snapshot is the least likely to have them.

A deleted slot counts as dropped only then, or in a directory that was just rebuilt. An old copy of a directory lacks later slots too, and must not drop them.
`rebuild` goes on without its mark if that write is refused. No old host can restart then either.

### A table

Dropping one needs a recovery, and so room for what the volume lacks ([1660](bugs/1660-a-table-that-filled-the-disks.md)). That is bounded: the dirty buffers, the writes under way and the local WAL.

| option | verdict |
|---|---|
| The operator names a file, and a start discards its pages | It alone needs no room at all. But the catalogs cannot be read then, so a wrong guess destroys another table, and a host that is lost before the `DROP` leaves zeros that read as no rows. Not built. |
| Refuse to grow relations once a disk is nearly full | A node cannot ask, and any margin is either wasted on large disks or outrun on small ones. Not built. |
| Let a start use the store's reserve | That is 16 MiB, and recovery may need all of `shared_buffers`. Not built. |
| Write ballast at the first start | It would cover a young instance too, but each start of a new one would write gigabytes first. Not built. |
| **Hold old chunks of WAL back as ballast** | Chosen. They cost no write, and to 0.5.0 they are spare chunks. |

Spare chunks were discarded before, but by any restart, and the load took their room within seconds. So the reserve goes only at a start with `default_transaction_read_only`, which keeps that load out too.
Chunks are now used again oldest first, so the reserve is always the latest WAL that was removed, and one that was discarded fills up again.

That start also discards the pages past the last checkpoint's lengths, which every start cuts off. Otherwise redo would race the sweep for their room. That race was reasoned, not seen. An unlogged table could be dropped before too, as a recovery empties it.

The price is the reserve's space, on the disks and in each export: 192 MiB with PostgreSQL's defaults.

## An independent test

Three writers rewrote small tables in long transactions, with catalog changes, `VACUUM FULL pg_class` and records of up to 5 MiB, on segments of 4 MiB. One logical slot was consumed, and another and a physical one were forgotten.
Each acknowledged commit was looked for in the tables after every start, and in each logical slot's changes at the end. Nothing was lost.

| what was done | result |
|---|---|
| Three runs of eight crashes or lost hosts | Two ended with every commit in both slots, and `pg_waldump` read all 178 and 165 streamed segments. In the third the kept WAL filled the volume of 1 GiB at the eighth start, which said to grow it. |
| The same once, with this agent and 0.5.0's in turn, on a cluster of 0.5.0 | The same, with 223 segments. |
| The disks filled four times, and the physical slot was deleted, twice in a rebuilt directory | One start was enough each time. The logical slot, which lagged, had every commit after a further lost host. |
| Both copies of a kept block rotted, and the directory was rebuilt | Decoding and `pg_replication_slot_advance` failed at it, and skipped nothing. A standby was refused there. With the old segment copied in, all of them went on, also after another rebuild. |
