# SQLite's writers take turns

**Problem.** Beside a loop of commits, a newcomer waited up to 6.8 s. Timing that showed something worse: twelve loops together made a twelfth as many commits as one.
The limit is one loop's rate, with each writer waiting for one commit of every other.

Each loop updates one row, in a process of its own, for 5 s. Two servers on tmpfs and all the loops shared six cores of a Zen 5, under a load average of 75 to 310.
Cells are commits a second, and the longest wait of any writer in ms. Each step adds to the one above. The first row has eight runs, the fourth six, and the others two.

| | one loop and a newcomer | four loops | twelve |
|---|---|---|---|
| before | 416 to 610; 169 to 2,684 | 92 to 309; 1,835 to 4,950 | 25 to 91; over 5,000 |
| one that is passed over claims the next turn | 516, 585; 100 | 39, 40; 402 | 23, 25; 3,599 |
| only while it can stay to watch for that | 543, 545; 91 | 38, 41; 447 | 17, 18; 5,842 |
| a loser that will not try again says so | 307 to 595; 115 | 106 to 300; 293 | 41 to 126; 2,853 |
| a statement that wrote before skips the shared lock | 565, 639; 85 | 404, 486; 104 | 97, 97; 563 |
| **a lost claim concedes too** (kept) | 456, 500; 107 | 202, 231; 125 | 109, 165; 484 |

The last two rows did not run in turn, and differ by no more than that machine did. [The record of 0.4.0](figures-of-0.4.0.md#sqlite-in-the-release) has figures from a quiet one.

- **The claim** is one field of the control block. It is made after 50 ms in which another has committed, and honoured for 250 ms, since the claimant may be asleep in its busy timeout.
  A claimant that has given up costs the next writer that long, once. A whole queue lost on paper: each member would sleep for up to 100 ms when its turn came.
- **Wrong guess: that claimants who slept had cut the rate.** The cause was older. The library [lines up](hot-rows.md) those who lose a conditional write, and waits up to 32 ms for each to try again.
  A connection that lost, and then found the lock taken, never did. So it held up the lock's owner. It now calls `Volume::concede`.
- **The herd.** After each commit every waiter took the shared lock, failed to get the reserved one, and let go: two writes each. A statement with the same text as the last that wrote now asks for both at once, so losers write nothing.
  `sqlite3_stmt_readonly` alone would not do, as a statement that fills a temporary table would then wait for writers. Beside a journal it takes only the shared lock, or SQLite would not roll that back.

A file is no fairer: there the newcomer waited 1.7 to 3.4 s.

### A reserved lock that was not held

When SQLite then asks for the reserved lock, the connection has it already. At first it only confirmed its entry. But an unlock that timed out may have arrived, and confirming renews whatever level it finds.
So after 30 s without answers, beside an open cursor, `BEGIN IMMEDIATE` succeeded under a shared lock in 3 of 24 programs. Nothing was lost, as [no change is accepted there](#an-sqlite-that-never-unlocks).
The step is now skipped only while the entry is trusted, and 60 of 60 programs got their lock.

Up to nine connections also wrote, rolled back and scanned both ways, while they and the servers were frozen and killed. In 11,262 commits none was lost, and no scan was old or torn.

## Scans

The database and its journal take stripes of 16 blocks in turn, so read-ahead saw a scan as many runs of 16, and began anew in each. `Volume::interleaved` now tells it of that layout.
A scan of 9,800 pages in storage RAM went from 151 to 230 ms to 101 to 155, and all but 23 of its pages are read ahead.
A detector of SQLite's own, with `prefetch`, lost on paper: it would fill the cache with what may never be read.

A bulk update still takes five times as long as on a file. It writes each page three times: to the journal, to the ring of old blocks, and in place.

## An SQLite that never unlocks

A lone commit lowers its lock unasked, so an SQLite in `EXCLUSIVE` mode would go on writing as a reader. We expected `-DSQLITE_DEFAULT_LOCKING_MODE=1` to do that, but it was already refused, by its text.
Spelt `=(1)` it passed, and a build without the list of options aborted. The extension now asks a new connection for its mode, and accepts no change under a shared lock.
