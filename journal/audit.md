# Auditing a cluster that will not hold still

**Problem.** `audit` must find a second copy, a stale copy or a miscount among up to 1,000 processes while blocks move
hundreds of thousands of times a second, and must never cry wolf. A scan takes many pages from many processes, so it can
meet a moving block twice, or not at all.

## Options

| option | verdict |
|---|---|
| Pause the cluster for a snapshot | Not built. It stalls the databases, and hides the races that only show under load. |
| Trust the directory | Not built. It has one row a block by construction, so it can never show a duplicate. |
| One scan | False alarms; see below. |
| Two whole scans, and report what both show | Right for duplicates and stale copies, since tokens are never reused. Wrong for miscounts: a grant or notice that waits in a queue leaves the same row without the same frame in both scans. |
| Follow each suspicion until it clears | Chosen. |

The first scan yields suspicions that name tokens. Later scans look only at those, after pauses that double from 5 ms to
500 ms. One that is absent once is cleared. A duplicate or a stale copy is proved by a second sighting. A row without its
frame, a frame without its row and a difference between two disks are proved only after 4 s, which outlasts a dead node's
lease and a hung disk. A sound cluster never waits those 4 s. A recheck asks for single blocks while they are few, and
pages through the whole cache otherwise.

Two disks are compared by the XOR of their region digests. A write that has reached both leaves that difference as it
was, so real divergence keeps one value under load, while writes on their way give a new one each time. This costs 256
numbers a shard, so every audit does it, and there is no separate command.

## Decisions at the edges

- An audit that misses a process exits 1. It cannot vouch for a cache that it did not read, and a script that checks only
  the exit code would otherwise pass on a cluster that is wholly down.
- A database node that fails to answer, and that no server knows any more when the audit ends, has left. It is not named.
- `healthy` asks that both in-sync processes answer under the incarnations in the map. The map alone calls a dead server
  in sync for as long as the coordinators are down. It does not ask that the primary serves just now, or it would flicker
  at every hand-back; `settled` does.

## Not caught

An overlap shorter than a scan, which the copy log is for. A wrong counter in a cache whose contents change during every
scan. Equal versions with different bytes on disk, which show only when the block is read.
