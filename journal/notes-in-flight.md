# Notes and witness flushes in flight

## The problem

Under a twelfth's load, with flushes of 500 µs, a write spent 363 µs in the outbox behind the note before its own. At the coordinator it then waited for the flush before that note's: 914 µs, where a lone note takes 672.
The least is one round trip and one flush, about 600.

A first trial had notes neither held nor paced. It took a write from 4.0 times the floor to 3.3, and on one shared disk from 5.1 to 4.2, for 31% more notes.
Four flushes in flight at each coordinator took it from 2.9 to 2.4, but from 4.2 to 6.3 on the shared disk, and from 7.4 to 9.1 with flushes of 20 µs. So neither can be always on.

## The design

- **A window of up to eight notes** (`witness/window.rs`). Each prompt answer of a majority widens it by one, and each that takes over four times the best halves it.
  There is none while the leases show a queue, or through a gatherer, so a full link is treated [as before](bugs/1204-late-notes-multiplied.md).
- **Up to four flushes at a coordinator.** The thread that has read a round lets go of the connections before it flushes, and another takes them.
  It does so only if flushes take 150 µs or more, and the store's [measure of overlap](commits-in-flight.md) says that the device bears it.
  The file's format stays: each record has its own pages, and counts by itself. One with all the positions begins a turn, and is flushed alone.

| option | verdict |
|---|---|
| The best round trip of all time | A new primary's first note needs no flush, so every later one would be late. The best now fades |
| Late from twice the best on | Not built. A note that waits for one flush before its own takes that long, and still gains |
| A budget that the coordinators give out | Not built. It needs a message, and the answers' times say as much |
| A pool of threads that flush for the reader | Not built. Every note would cross a thread |
| One descriptor for all flushes | The kernel reports a failed write to only one sync of each open file |

## Measured

One `quick` build with switches, on 32 virtual cores of an AMD EPYC. The seal ran beside the witness, and the store had several commits in flight. It ran `goal twelfth --ram 16MiB --duration 1500ms`, with the variants in turn.
**The host withheld much CPU:** a hit's p99 was 270 to 3,100 µs, where a quiet one gives 180. So only differences within a run count. Cells are the three runs, in µs.

| flushes of 500 µs | a write's p50 | its p99 | at the witness | coordinators and other threads, for a read |
|---|---|---|---|---|
| neither | 3,437, 3,101, 2,910 | 8,946, 8,065, 5,681 | 1,227, 1,119, 1,060 | 38, 39, 39 |
| the window | 3,004, 2,773, 2,568 | 11,559, 7,123, 6,423 | 700, 616, 570 | 38, 40, 41 |
| **and flushes in flight** | 2,714, 2,666, 2,851 | 7,827, 7,246, 7,107 | 518, 525, 536 | 56, 57, 56 |
| and no pacing at lanes or coordinators | 2,513, 2,165, 2,664 | 6,644, 5,050, 7,205 | 442, 362, 500 | 55, 58, 58 |
| the floor | 672, 644, 656 | | | |

| | a write's p50 | at the witness |
|---|---|---|
| one shared disk: neither | 8,225, 8,667, 3,619 | 2,240, 2,351, 1,077 |
| **both** | 6,283, 5,173, 2,931 | 656, 833, 234 |
| no window's limit and no pacing | 5,890, 6,476, 3,291 | 672, 807, 333 |
| the floor | 559, 529, 440 | |
| flushes of 20 µs: neither | 1,801, 1,094, 1,373 | 670, 361, 489 |
| **both** | 2,529, 1,355, 919 | 825, 412, 271 |
| and no pacing | 2,341, 1,764, 956 | 768, 579, 276 |
| and the coordinators poll for 500 µs | 901, 1,916, 889 | 187, 603, 184 |
| both, with notes sent by another thread | 1,123, 1,954, 1,133 | 441, 808, 466 |
| the floor | 154, 165, 138 | |

The window halves the wait at the witness with slow flushes, and the two cut it to a third on the shared disk. Flushes in flight alone take 30 to 180 µs off that wait, for 16 µs more CPU for each read. At 20 µs the noise hides any gain.
**The goals of 2.5, 4.2 and 5 times the floor were all missed in these runs:** 4.1, 9.8 and 8.2 at the median. They need a quiet host to be judged.

At the peak, in two such runs, the coordinators took 2.6 and 2.5 µs for a read, against 2.8 and 2.6 before. The servers counted 431,000 and 426,000 reads a second, against 402,000 and 451,000.

## Tried and left out

2854a70f has these behind `N_TRY`.

- **No pacing.** It was quicker in all three runs at 500 µs, and in neither other setting. The peak, which the pacing is for, was not run without it.
- **Coordinators that poll.** Their wake-up is the largest hop left on fast disks, and a trace of a write's hops gave 746 to 629 µs for polling alone. But it took 2.4 more cores for a twelfth, and was not run at the peak.
- **Notes from another thread than the lane.** An earlier trial took a hit's p99 from 106 to 92 so. Here no gain for hits showed above the noise, and in two runs of three a write waited 200 to 400 µs longer at the witness.

A note itself was made no cheaper. It is six messages and three flushes, and a third more notes cost the lanes about 5 µs for a read in the twelfth.

## A seed that it moved

The window changes the timing of every seed, and so brought out [1430](bugs/1430-two-relays-in-a-row.md), in which no note has a part.
