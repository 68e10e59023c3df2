# Flash in front of disk

## The problem

A server may keep its data on a disk with a smaller flash cache in front. Writes must be acknowledged from
flash, so flash holds the only copy of recent writes, and either device can be lost or set back without the
other. An old flash device in front of a newer disk would serve old blocks under a state that looks complete.

## Options

| Option | For | Against |
|---|---|---|
| One store whose slots are on either device | one index and journal | every rule of the commit and of recovery must hold across two flushes; a lost flash device takes the disk's index with it, so everything is copied again |
| A write-through read cache, plus a separate log on flash | the cache can be thrown away | two new on-device structures, and each write goes to flash twice |
| Two whole stores, flash shadowing the disk | the tested store is reused unchanged; after a lost flash device the disk's index still tells resync what differs | two lookups for a block on disk; digests need a correction for shadowed blocks |

Only the third was built. An all-flash server has no second store, and pays one branch.

## Telling a stale tier

The first idea was a counter on both devices. Two cases broke it on paper:

- A disk restored from the middle of a round has that round's number, but not all the blocks that flash has since
  dropped. So a round has two stamps, one for its start and one for its end.
- Restore an old flash device, run on, then put back the newer one. Both histories reach the same count with different
  contents. So a stamp has random bits too.

A stale flash device marks its shards incomplete, and resync repairs them. A stale *disk* stops the server instead. The
usual cause is a missing mount, and marking the shards incomplete would turn that slip into lost data if this was the
last copy.

## Slowing writers

The store cannot refuse a record. Reporting "full" would have failed writes during a mere burst. Holding back "durable"
until there was room would have looked like a hung disk after 2.5 s, and caused a failover. So while flash is over its
limit, one record is acknowledged for every two blocks that leave, and at least one for each round.

## Figures

`larkspur` at 10,000 reads/s, 4 nodes and 4 servers, 512 MiB of data (256 MiB on each server), flash at 250 µs and disk
at 5 ms, on tmpfs. One run each, on a machine with a load average near 50, so only the medians and counts mean much.

| Flash on each server | Slow reads that reached the disk, warm-up included | Slow read, p50 | Write, p50 | Flash file |
|---|--:|--:|--:|--:|
| all | 0% | 512 µs | 429 µs | 280 MiB |
| 200 MiB | 32% | 358 µs | 137 µs | 198 MiB |
| 50 MiB | 90% | 5.1 ms | 290 µs | 64 MiB |

Writes stay at flash speed. The last row is poor for a reason that was not foreseen: what reaches flash has already
missed the nodes and storage RAM, so it has little locality left, and half of each server's flash holds blocks for shards
that it only mirrors. That half is the price of a warm takeover. Flash also keeps copies of blocks that are in RAM above
it. Making it exclusive of RAM, as RAM is of the nodes, is the next thing to try.

## The rules in 0.4.0

- **Writes** are acknowledged from durable flash. Cold blocks move to the disk in the background, and leave flash once they have been
  read back from there. If writes outrun the disk until flash is full, they slow to the disk's pace. A full disk refuses writes, and still takes discards.
  The lanes take turns at moving blocks, and one that hangs loses its turn after a second.
- **A read from the disk** leaves a copy on flash, and is repeated before that copy is dropped. `status --json` counts the first as `disk_reads`. They are part of
  `flash_reads`, and of the class `flash` in `bench`.
- **The mirror's flash stays warm.** The primary tells it which blocks it brings to flash or keeps there, and the mirror
  reads those from its own disk.
- **Damage stays in its tier.** A block that flash cannot read is taken from the disk, if that has the same version. Otherwise it stays
  on flash until the mirror has repaired it, and the disk keeps what it had.
- **A disk that loses writes, or fails its reads,** takes nothing from flash. Once flash is full, the server counts as slow.
- **Lanes share the cache.** Those with the most blocks on flash make room, one lane at a time, and all that wait share it.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- The disk's blocks change in rounds. Its **stamp** is a count of rounds, 32 random bits, and whether the round has ended. Flash holds the stamp that the disk has at least reached, and that of the round that may be under way. A disk with any other stamp does not belong with that flash. So a round ends only once the disk has given back its pages, and the head that seals its last commit. While a head or a page is missing there, commits repeat the last head that came back whole, so that a start needs no salvage. If the disk is older, flash marks every shard incomplete, and keeps its two stamps for each that was complete. None of that shard's blocks moves between the tiers until it is resynced. A disk that matches those stamps makes it complete again, unless it has changed.
