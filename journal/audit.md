# Auditing a cluster that will not hold still

**Problem.** `audit` must find a second copy, a stale copy or a miscount among up to 1,000 processes while blocks move
hundreds of thousands of times a second, and must never cry wolf. A scan takes many pages from many processes, so it can
meet a moving block twice, or not at all.

## Options

| option | verdict |
|---|---|
| Pause the cluster for a snapshot | Not built. It stalls the databases, and hides the races that only show under load. |
| Trust the directory | Not built. It has one row a block by construction, so it can never show a duplicate. |
| One scan | 11,000 to 25,000 false alarms in each audit of a sound cluster; see below. |
| Two whole scans, and report what both show | Right for duplicates and stale copies, since tokens are never reused. Wrong for miscounts: a grant or notice that waits in a queue leaves the same row without the same frame in both scans. |
| Follow each suspicion until it clears | Chosen. |

The first scan yields suspicions that name tokens. Later scans look only at those, after pauses that double from 5 ms to
500 ms. One that is absent once is cleared. A duplicate or a stale copy is proved by a second sighting. A row without its
frame, a frame without its row and a difference between two disks are proved only after 4 s, which outlasts a dead node's
lease and a hung disk. A sound cluster never waits those 4 s. A recheck asks for the suspected blocks only.

Two disks are compared by the XOR of their region digests. A write that has reached both leaves that difference as it
was, so real divergence keeps one value under load, while writes on their way give a new one each time. This costs 256
numbers a shard, so every audit does it, and there is no separate command.

## Measured

Release build, pinned to 8 cores of a machine that was busy with other work, so the times are upper bounds.

| cluster | result |
|---|---|
| 6 servers with 384 MiB, 4 nodes, `bench --workload larkspur --size 2GiB --cache 16MiB`, 60,000 reads/s | 17 audits of about 200,000 copies took 0.5 to 1.4 s each. The first scan alone raised 10,988 to 24,971 suspicions (`cleared` in the JSON). None survived. |
| 36 servers, 12 nodes, `--rate 30000`, one server frozen and thawed, another killed and emptied | 56 audits with no finding. One of 41,000 copies took 0.13 s, and 3.1 s with the frozen server, which it named. `status` took 1.0 s then. |
| 250 idle servers | `up` was ready in 1.2 s, `status` took 54 ms and `audit` 215 ms. |

## Bounded memory

That version held its whole first scan. I had guessed 200 bytes of memory a copy, and it was 220 to 400, since each copy
is held as a frame, a directory row and a committed version, and again in the sets that compare them. Larkspur at full
size has 940 million copies.

| option | verdict |
|---|---|
| A few shards at a time, filtered at the caches | Not built. Slots are in no order, so each part reads every slot: 376 passes for parts of 1 GB. |
| Sum each side into a sketch, and compare the sums | Not built. A scan takes longer than a node keeps a block, so under load nearly everything differs. |
| Sort on disk | Not built. It needs 40 GB of disk, and by the time it compares, every sighting is minutes old. |
| Check each slice against the other side at once | Chosen (39cad2b). |

Each slice of frames is looked up in the directories, and each slice of the directories in the caches. Two copies of a
block seldom meet in one slice. But a directory lists one copy, so one of the two is unlisted, and only such blocks are
looked for in every cache. So are those for which no primary answers, or that it lists twice. The directory is a
witness here, and still not trusted: every frame and slot is read.

6 servers and 4 NBD gateways on one machine, with caches filled by `nbdcopy` from unwritten volumes, and
`/usr/bin/time onecopy audit`, twice each:

| | copies | memory | time |
|---|--:|--:|--:|
| the whole scan | 3,480,000 | 760 MB | 4.8, 5.0 s |
| in slices | 3,480,000 | 25 MB | 6.7, 6.9 s |
| in slices | 870,000 | 25 MB | 1.4, 1.4 s |

It is a third slower, as a node's frames are read twice. At that pace Larkspur at full size would take half an hour.
The two sides are now read milliseconds apart, so `cleared` is far smaller.

## Decisions at the edges

- An audit that misses a process exits 1. It cannot vouch for a cache that it did not read, and a script that checks only
  the exit code would otherwise pass on a cluster that is wholly down.
- A database node that fails to answer, and that no server knows any more when the audit ends, has left. It is not named.
- `healthy` asks that both in-sync processes answer under the incarnations in the map. The map alone calls a dead server
  in sync for as long as the coordinators are down. It does not ask that the primary serves just now, or it would flicker
  at every hand-back; `settled` does.

## What went wrong

Right after a `volume delete`, 2 of 15 test runs on two cores reported stale copies. A server had already forgotten the
volume, so it gave version zero for frames that a node, not yet told, still held. Servers now give no version for a
deleted volume, and the audit concludes nothing without one.

## Not caught

An old version that a deposed primary shows for longer than its lease but for under 1.55 s, if the block has no second copy. With
`PrimaryNeedsLease` off and the earlier 4 s, an audit passed a cut of 3 s and failed one of 7 s. `tests/promises/deposed.rs` holds it to one lease.

An overlap shorter than a scan, which the copy log is for. A wrong counter in a cache whose contents change during every
scan. Equal versions with different bytes on disk, which show only when the block is read.

## How it scans in 0.4.0

It can run under load. It reads the caches a slice at a time, and asks the primaries about each slice's copies. A block
whose copy is not the one that its directory lists is looked for in every cache. So its memory depends on the number of
processes, and not on the size of their caches. It also keeps every finding.

Whatever looks wrong counts only if later scans show the very same copies: twice for a duplicate or a stale copy, and for
4 s for the rest, which a message on its way could explain. A stale copy in a deposed primary's RAM gets 1.55 s, as that
server shows it until its lease ends. So a brief overlap escapes it ([chaos](../docs/chaos.md) catches
those), as does a wrong count in a cache that is busy. It compares the disks' indexes, in shards whose two servers stay together meanwhile, so its time also grows with the stored blocks.
Reading their bytes is the [scrub](../docs/growing.md)'s job.
