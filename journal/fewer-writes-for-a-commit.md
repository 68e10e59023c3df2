# The interfaces, and fewer writes for an SQLite commit

We timed each interface on a quiet Zen 3, with three servers of four lanes, a guided build and all data in storage RAM. Keys were skewed and rows of uneven size.
Each figure is one run. The scripts are in commit fedd2fc8.

| | on tmpfs | peer | on the disk | peer |
|---|--:|--:|--:|--:|
| Rust: a blocking miss, µs | 27 | | | |
| C: a miss, a local hit and a write, µs | 27, 0.08, 192 | | 35, 0.13, 1,145 | |
| NBD beside qemu-nbd, requests a second: reads of 1 MiB | 1,548 | 1,540 | 990 | 859 |
| random reads of 8 KiB, 16 deep | 52,207 | 31,863 | 41,470 | 15,314 |
| writes of 1 MiB | 807 | 962 | 316 | 801 |
| random writes of 8 KiB, one at a time | 3,673 | 6,525 | 946 | 3,506 |
| 16 deep | 22,572 | 20,748 | 6,321 | 23,111 |
| SQLite beside a file, ms: a point query | 0.035 | 0.018 | 0.044 | 0.018 |
| a scan of 300,000 rows | 174 | 42 | 203 | 49 |
| updating one row in 50 | 480 | 99 | 903 | 196 |
| **a commit of one row** | 1.62 | 0.08 | 7.5 | 1.0 |
| that before, not guided, on another host | 2.51, 2.43 | 0.08 | 10.7, 10.2 | 1.0 |

qemu-nbd keeps one copy, and syncs each write. A replay of arc-oltp at depth 32, with flash at 250 µs, took 5.0 s. Its one node was full, at 12 µs for a read, and 11% of its misses waited for flash.

## The commit

It was the worst gap: nine writes in a row. They took the shared, reserved and exclusive locks, wrote the journal, its length and the pages, committed, and unlocked in two steps.
The least that this design allows is four. Commit 913a0617 has three changes, which we counted and did not time apart.

| change | writes saved |
|---|--:|
| The commit also lowers the lock to shared, which SQLite always asks for next | 1 |
| A writer keeps that lock for 2 ms, as a reader does, if it has seen nobody else for 750 ms | 1, and 2 in a run |
| A write that guessed its version wrong is sent again at once, and not after the rest of its batch | 1 more, once the ring has come round |

**The first change cost other writers their turns,** which come between a writer's transactions. Beside a loop of commits, 7 of a newcomer's 21 updates waited over a second, against 2 of 24 before.
So it too now applies only to a writer that is alone. Then 1 of 21 did, for 6.8 s. The longest before any change was 4.7 s, as writers have no queue.

A process that ends within those 2 ms without closing now holds other writers up for 3 s, as a reader's always did.

These lost on paper:

- **Always keeping the shared lock.** The writer would be first to every reserved lock, and starve the others.
- **Taking the exclusive lock with the reserved one, or keeping it.** That makes five writes, or four. But nobody can ask for a lock meanwhile, and a writer that froze before it changed anything would stop readers.

## The first change corrupted databases

We had taken the commit for a transaction's last change. A review found two things that relied on the exclusive lock after it. Each has a test in `tests/sqlite/commits.rs` that failed.

- **SQLite shrinks the file after its commit.** A second writer that got in between remembered the old length. If it added pages and freed them again, it neither wrote them nor extended the file.
  The header then counted more pages than the file had, and the database was "malformed". Now the commit lowers the lock only if the header that it wrote has the file's length. One that shrinks takes a write more.
  Shrinking in the commit's own write lost on paper: SQLite would have to agree afterwards, and the saving is rare.
- **A commit whose answer and receipt were lost compared the files to learn its outcome.** Once the next writer had begun a journal they differed, so it committed again, and emptied that journal. Now it compares its own entry, whose beat is new in each write.
