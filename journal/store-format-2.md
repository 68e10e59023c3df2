# Block store format 2

Format 1 had three faults that only its bytes could cure.

- A block's CRC-32C is the same for every page that ends in its own. A disk that lost a write then showed the slot's last tenant.
- The journal had one copy, which nothing read between starts. With one bit flipped on each mirror, 0.2.0 refused both stores and
  advised moving them away.
- The index packed a version into 48 bits, and took four times the memory for any that did not fit.

A format is changed seldom, so this one also makes room for several commits in flight, split shards and forgotten discards.

## Redundancy

The losers were weighed on paper only.

| option | why not |
|---|---|
| A parity page for every few | The journal's last pages have no parity until their set is full, and those are the ones that a restart needs most. It saves 0.3% of the disk. |
| Correcting bits with the checksum | Mends a bit, and not a sector. It is kept for format 1, which has nothing else. |
| Leaving it to the mirror | Both journals rot unread for months, and a power cut restarts both servers at once. |
| One copy of each head, and the head before as its spare | After a kill, a flipped bit in the newest head passes for a tear, and undoes an acknowledged commit on both mirrors. A lost write of a head does the same. |
| Two labels that say where the heads are | Spares the migration from moving blocks. But with both labels gone only a scan finds the heads, and a user's block can look like one. |

**Two copies of every page and head** won. The heads have fixed slots, 2 MiB apart. Slots for pages are taken 64 at a time, and
the *i*th is paired with the 32 + *i*th, which keeps copies 256 KiB apart with no search. The first idea was to take the second slot
far past the last in use. That would have left fresh slots behind that were never filled with zeros, and small commits pay for those.

A bad page is mended by a sweep, not by copying its twin over it. That needs no new writer, cannot race with the slot's reuse, and works
when both copies are gone.

## When both copies are gone

Format 1's pages only pointed forward, so a lost one hid the rest. Scanning the file for pages takes hours at full size, and would trust
whatever a user stored. Now each page and head names the pages 1, 2, 4 … 512 before it, with their checksums. The quick way forward is
tried first. If it fails, the pages are found backward from the head. Each page also says where its first entry begins, so a gap costs
only the entries in it. That replaced the length before each commit's entries.

Which shards a lost page touched is unknown, and nearly every page touches all. So all are marked incomplete.

A salvage cannot be undone, so a passing fault must not cause one. A slot that gives errors is tried 16 times, and a start that cannot read
a good head 16 times in 32 refuses to judge. With 3 tries and one read in two failing, one page in 64 would have been given up.

At first `accept-loss` made the partner equal, though its own lost pages may have named other blocks. The two are now [merged](merging-disks.md).

## Migration

| option | why not |
|---|---|
| Read every block, and compute its new checksum | Hours at full size, and it would bless a last tenant, which the CRC passes. |
| Keep the old journal as a base until the first sweep | Starts sooner. But recovery keeps two readers, the base has one copy, and its pages may lie in the heads' slots. |

So the first start writes a whole new journal into the reserve, and blocks keep their CRCs until both mirrors agree on them. The
salvage uses the same code. Two servers whose 96 MiB file systems had 64 KiB free migrated, and gave every block back.

The old head that lost is overwritten first. Otherwise a block that is moved into a torn block's slot could have the same CRC, and after
a crash the torn commit would look whole.

## The index

A version takes its full 8 bytes, so a block takes 21.25 by arithmetic, where the checksum alone would have made it 18.75. A table of
versions' upper halves would save 2 bytes. But it is full at 65,536 of them, and what happens then is the cliff that this was to remove.

## What it costs

`store_bench io` and `store_bench index`, release builds of both formats run in turn on a 32-core VM with ext4 on a virtio disk. The machine
was busy, so the disk's timings show a direction and no more.

| | load | format 1 | format 2 |
|---|--:|--:|--:|
| one write at a time on the disk, p50, two runs | 20 to 29 | 94, 101 µs | 124, 147 µs |
| a bare write and sync in those runs | | 119, 75 µs | 133, 147 µs |
| 256 writes at a time on the disk | 20 to 29 | 86,000, 88,000/s | 74,000, 60,000/s |
| the same, three runs | 80 to 130 | 20,000 to 40,000/s | 27,000 to 35,000/s |
| one write at a time on tmpfs, p50 | 20 to 29 | 3.6, 3.7 µs | 4.7, 5.0 µs |
| one read on tmpfs | 20 to 29 | 1.9 µs | 2.1 µs |
| opening 20 million blocks | 20 to 29 | 1.2, 3.6 s | 2.8, 2.8 s |
| resident bytes a block, at 20 million | | 16.6, 16.9 | 23.5, 24.3 |
| the same at 60 million | | 15.6 | 22.1 |
| opening 60 million blocks, one run | 130 to 300 | 9.1 s | 13.5 s |
| opening and migrating them, one run | 140 to 200 | | 12.9 s |

A lone commit has three writes where it had two. That is the price of the head's second copy.

## What the tests catch

The crash tests used to sweep with a 32nd of the product's threshold and an eighth of its pace. They now fill the journal until the
real sweep is due, and cut the power at every step of it. All their blocks end in their own CRC.

Seventeen checks were removed in turn, and each now fails a test. Three went unnoticed at first, and got their own: keeping a slot for one more
commit, moving the journal's start a commit after the sweep, and dropping a salvaged flash tier's outdated blocks.

Those three seemed caught, by a test that had nothing to do with them. It was failing by itself: another test ran `tar`, and the child held
every open store's lock until it had started. The samples are now unpacked in the process.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Blocks and pages go to free slots. A slot that commit *n* stops using is free once a durable head says that *n* is durable, and no read of it is under way. A write keeps the slot of the version that it replaced until the server knows that the write has committed. The entry that says so goes with the next commit that has records, or gets its own after 100 ms. So the extra space is that of the last few hundred milliseconds of overwrites at most, or a lease's worth while one write waits for a frozen node.
- A commit **reads its new pages back**. One that has no good copy is written again before each later commit, and replaced by a compaction if its slots keep failing. Until then the journal's start stays where it is. The scrub reads both copies of every head and page, on both tiers, at least once in each `scrub_period`. A bad head is written again within eight commits, which an idle store starts at once. A bad page starts a compaction, which replaces it from memory even if both copies are bad. `bookkeeping_repairs` counts the copies replaced, with the heads that a start found bad. A power cut may add one or two.
- Four times a second a server checks that its file has not shrunk, that the last commit's head has not given way to an older one, and that its two **canaries** are there. Each is two otherwise free slots, 256 KiB apart. If it has committed since the last check, it writes one of them anew. It puts that off for 10 s while half of one is gone. A backup that is copied over the file fails one of these, and the server leaves with `files-gone`.
- The file grows by `fallocate`, in steps of 2 MiB (128 KiB on tmpfs), and holds a reserve of free slots: 16 MiB, and room for a compaction. That is about 70 bytes for each block, discarded ones too, and for each receipt, and at least 1/128 of the slots in use. A journal that has used up the 16 MiB is compacted early. The file leaves the last 4 MiB of the file system to others, such as a coordinator. When it cannot restore the reserve, the disk counts as full. Writes already on their way take the reserve, and reads go on. Discarding blocks, deleting a volume or freeing space on the file system ends that. No block takes the reserve's last 1 MiB, so those can always be recorded. A burst that gets that far waits for the file to grow. If it cannot, a primary fails the writes, and a mirror leaves the in-sync set until it has space again. A store that an earlier release filled may have no room for a compaction. Once its journal is down to 256 KiB, the same goes for discards that free nothing.
- The first slot is overwritten at every change. Before the server acts on a change to the volumes, or on its shard's loss of a mirror, both are written and synced in turn, so a tear leaves one. A failed write ends the process. If the file is missing or both slots are damaged, the server starts only in its last epoch.
- A change to the volumes or the servers is synced to one half before the server acts on it, and then copied to the other. So is a revocation, which takes effect at once. A change to an entry is not synced. The halves have room to spare and are overwritten in place. If the record outgrows them on a full disk, it keeps only the epochs and the revocations.
