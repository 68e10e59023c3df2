# 701: an overtaken SQLite reader keeps its snapshot

**How it showed.** `.dump` and `.clone` exited 0 with rows missing: 10 of 10 with a read-only credential beside a writer, and with any credential if paused.
A reader with no lock failed once a writer came, and the shell passes over that error.

**What cannot be had.** A read-only reader cannot announce itself, and a frozen one cannot be told from a dead one. So if writers go on and the volume is finite,
the volume cannot keep every reader's pages. Only the reader can. The design, in 377f62a7, moves them there as early as each caller needs:

1. Writers save each block in a ring before they overwrite it. The ring only has to cover a reader's lag.
2. The reader's thread follows the ring, and copies each block at its first overwrite. That is bounded by the database's size, however much is written.
3. Callers that pass over errors copy everything before SQLite sees a page. If the ring comes round meanwhile, they start again from a later commit, which nobody can notice.

Any other reader that is frozen for a whole ring gets an I/O error. `.backup` reports it.

## Options that lost

Only the first was built, as a trial.

| option | against |
|---|---|
| The ring alone | An idle or slow reader is lapped by any busy writer, and `.dump` then exits 0 again. |
| SQLite's journals as the ring, at no extra write | They leave out a page that was freed and used again. `a_frozen_reader_keeps_pages_that_were_freed_or_cut_off_and_used_again` has the case. |
| Readers pin the ring | Read-only ones cannot, and a dead one would stop writers or fill the disk. |
| A ring as large as the free space | A thin volume of 1 TiB would come to use half of that. |
| Pace writers, so that a lap takes 3 s | It caps bulk writes, and does nothing for a longer pause. |
| A whole copy with no ring, repeated until no writer comes | It never ends beside a steady writer. |
| Exit the process when a dump's read fails | It alone would cover a revoked credential or a damaged block. But a library must not end its host. |
| Stripes of its own, or the start of the journal's | The first moves every block of an old database. The second refuses transactions that a nearly full one had room for. |

So the ring is the far end of the journal's stripes, and gives way to a journal that needs them. No block moves, and the migration is the one compare-and-swap that takes a lock.
`tests/sqlite/archives` has each release's databases: closed, killed in a transaction, and both again with 255 of 256 blocks used.

**What fell out.** A snapshot can begin beside any journal, live or dead, by copying its pages. So a read-only reader waits for no writer. A recovery that finds no room
gives up its lock and does the same, which closes [359](359-readers-take-turns.md).

## What it costs

One Python process, 100,000 rows (21 MB), a pool of 8 MiB, a ring of 32 MiB that had come round, and a trial cluster on tmpfs. The development build ran with the cluster on three cores,
on a host with a load average of 85, so the commit rates count round trips and say little else. The variants ran in turn, four times each. "Apart" syncs the journal and the ring one after the other.

| | before | ring, apart | ring with the journal |
|---|---|---|---|
| commits a second | 60, 68, 42, 73 | 46, 56, 34, 56 | 58, 71, 38, 66 |
| point queries a second, thousands | 36, 32, 25, 31 | 34, 31, 27, 38 | 34, 40, 34, 38 |
| the same, read-only | 20, 14, 10, 17 | 19, 13, 12, 19 | 15, 19, 16, 21 |
| loading the rows, s | 0.44, 0.41, 0.48, 0.53 | 0.41, 0.33, 0.46, 0.37 | 0.42, 0.39, 0.63, 0.42 |
| updating every row, s | 20, 14, 25, 15 | 0.70, 0.67, 0.94, 0.72 | 0.77, 0.72, 1.11, 0.77 |
| `.dump`, s | 0.22, 0.19, 0.27, 0.12 | 0.37, 0.32, 0.30, 0.26 | 0.21, 0.29, 0.19, 0.22 |

By itself the ring cost a fifth of the commits. Sent in the journal's batch, and published with its length, it costs about 4%, which is within the noise.
The update gains because each file now has its own buffer. Before, every switch between them was a sync.
Each overwritten block is written once more, and the ring takes up to 256 MiB of each mirror. A dump copies the database for each of its locks, the schema's too.

**A wrong guess.** At first every sync of the journal waited for the database's. A writer that died after a small spill then left no journal, and three fault tests lost their set-up.
The wait now applies only where SQLite may be committing, and those tests' workloads are unchanged.

**Left.** `.dump` exits 0 when it cannot read at all, as it does on a file: a wrong name, a revoked credential, a damaged block, or an earlier transaction that has lost its snapshot.
[A later change](701-callers-that-pass-over-errors.md) closes that.
