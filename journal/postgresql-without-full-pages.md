# PostgreSQL without full-page writes

**Problem.** A pgbench commit stores 2.0 blocks of WAL, or 9 KB, nearly all of it images of pages. Without them it stores 420 bytes. A volume cannot tear a page, so they should be needless, but [1020](bugs/1020-a-dropped-brin-index.md) showed that this way of recovering is less tested.
In a trial with flushes of 500 µs, turning them off took pgbench from 0.53 to 0.61 of a local disk at 8 clients, and from 0.73 to 0.82 at 64.

## Is it safe?

Recovery then changes the page that it finds, so that page must be one that PostgreSQL wrote, and no newer than the WAL. A block's write is atomic, and the agent holds each back until its WAL is stored.

The setting went into `postgresql.conf.sample`, so that every node of these tests had it:

| tests | passed | the others |
|---|--:|---|
| Our own: backups, standbys, lost hosts, power cuts, rebuilds, overwritten WAL, and pgbench through faults | 26 of 27 | A takeover took 12.8 s of the 10 allowed, with 3.1 s of redo. Three tests and a script shared three cores. By itself its five rounds took 5.5 to 6.7 s. |
| PostgreSQL's for recovery, `pg_basebackup` and `pg_combinebackup`, with hosts kept and lost | 73 of 82 | All nine take a backup from a standby, which PostgreSQL refuses without full pages. |

None gave a wrong answer. Four of PostgreSQL's files and two rounds of lost hosts now run so with the other tests.

**It stays on by default.** The extension cannot know where its WAL will be replayed. An archive may be restored on local files years later, and a power cut in that recovery would tear a page in silence.
Turning it off in the tests that lose hosts would have cost no time, but left the default untested there.

## What it gains

`compare.py --arms local on lean --seconds 2 --sync-us 500` ran three times on a quiet machine of 32 cores, with a `quick` build of b0d28d23. Cells are transactions a second.

| clients | 1 | 8 | 64 |
|---|--:|--:|--:|
| local disk | 693, 724, 708 | 3,385, 3,553, 3,490 | 9,556, 9,570, 9,507 |
| a volume | 390, 437, 437 | 1,921, 1,873, 1,909 | 3,925, 4,103, 4,156 |
| without full pages | 369, 389, 459 | 2,035, 2,085, 2,088 | 4,124, 4,249, 4,320 |
| the median share of local, with and without | 0.60, 0.54 | 0.55, 0.60 | 0.43, 0.44 |
| the goals | 0.45, 0.45 | 0.55, 0.65 | 0.75, 0.85 |

So it gains a tenth at 8 clients, 4% at 64 and nothing at one, which is less than in the trial. The goals at 64 are **missed**. They came from six cores, where the local disk's run was short of CPU and made 4,425.
With cores to spare, commits wait for each other's rows, so the share is about one flush over two and their hops.

In the same runs, 64 read-only clients made 0.81 to 0.83 of the local disk's rate, at 203 to 208 µs of CPU a transaction against 144 to 157. That is about 34 µs a miss more than a direct read from tmpfs.

## What is left in a miss

The goal was 1.5 times a direct read's CPU time, which is 25 µs beyond the page cache's where a miss took 43. It is **missed**, and nothing was changed.
This is a profile of PostgreSQL's processes under 64 read-only clients, with 1.2 misses a transaction, on three cores that other tests shared:

| where | share |
|---|--:|
| backends, switching in after a sleep, for a page or for their client | 12.8% |
| backends, waiting for the answer and waking others | 2.9% |
| the agent's lane: sending, with loopback's delivery | 3.5% |
| sleeping and waking | 2.4% |
| its own copies | 2.2% |
| receiving, and waking backends | 1.7% |
| all else, of which no function has 0.4% | 7.8% |
| the library's background thread | 3.1% |

**The roofline.** A direct read pays one sleep and one submission, and the device copies. A miss pays that sleep too, and 16 KiB through TCP, as the evicted page goes the other way.
Leaving out all of the agent's own copies would save a tenth of the agent's time, and the goal needs two fifths of the miss. Only backends that own their connections would save the second process, and [each would be a node](postgresql-commits-and-misses.md#wrong-guesses).

The agent adds 85 to 140 µs to a commit, which is two wake-ups and a read of the WAL's file. That is under a tenth of a write with such flushes, and [removing hand-offs](postgresql-commits-and-misses.md#wrong-guesses) showed no gain before, so it was left.
