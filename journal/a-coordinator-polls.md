# A coordinator polls for notes

**Problem.** Under a twelfth's load a write took 3.0 times the floor with flushes of 500 µs, against a goal of 2.5, and about 5 times with flushes of 20 µs.
[The longest hop](a-writes-hops.md#left) was a coordinator's wake-up. The lane that sends a note pays for three of those, while reads wait.

## The roofline

A trace with flushes of 500 µs and a floor of 624, before this change. These are medians, in µs from the moment that the primary orders a write.

| the mirror has it | its writer begins | it reports the flush | the primary hears | the note leaves | a second coordinator has it | it answers | witnessed | sealed on both | committed |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 83 | 149 | 776 | 824 | 855 | 988 | 1,661 | 1,708 | 1,675 | 1,811 |

The two flushes with their writes take 1,300, or 2.1 floors. The goal leaves 260 µs for all hops, and they take 600 with the way from the caller and back. No hop has over 133.
The seal ends with the witness, so shortening one of them gains little. **That goal is out of reach on this machine,** where a thread takes 60 µs to wake.

On the shared disk a commit waits 350 µs for its turn, and then takes 800, where a bare write takes 442. Six processes queue at one device, twice in a row. No switch moved that by over 3%.

## Options

Switches took turns [in slices of one run](the-whole-machine-at-the-peak.md#method), on 32 cores of a Zen 3. Commit 8764ecd5 has them. Cells are changes in percent, one figure a run. Writes are good to 1 or 2 points, and the last column to 5 to 10.

| | flushes | a write | a hit | hits over 150 µs |
|---|---|---|---|---|
| a coordinator polls as a lane does | 500 µs | -1, -3, -6, -2 | -2, -5, -5, -1 | -11, -23, -23, -11 |
| | 20 µs | -13, -11 | -1, 0 | -11, -17 |
| | the shared disk | -2 | -3 | -21 |
| **it polls only a second after its last long yield** | 500 µs | -3 | -3 | -22 |
| | 20 µs | -9 | 0 | -18 |
| it first yields, and polls only if that was quick | both | no different from the first row | | |
| a store's idle writer polls | 500 µs | -1, -3 | -3, 0 | -6, -3 |
| | 20 µs | -5, -6 | +2, +2 | +1, +8 |
| reads do not go first | 500 µs | -2, -2 | +2, +4 | +30, +41 |
| | 20 µs | -7 | +4 | +41 |
| notes are not spaced, or not gathered | 500 µs | -1, 0 | +1, +1 | +3, -1 |
| writers and coordinators in `SCHED_BATCH` | 500 µs, 20 µs | -2, -1 | -1, +2 | -11, +3 |

With flushes of 20 µs a write went from 733 to 649 µs, or from 5.0 to 4.4 times the floor. With 500 µs it is 1,740 to 1,800, or 2.8 to 2.9 times.
[At the peak](the-whole-machine-at-the-peak.md#what-was-tried) it costs nothing that shows. Elsewhere it takes 23 to 32 µs of CPU for a read, or about a third of a core at each coordinator. An idle one still sleeps, and `poll = "0s"` ends it.
A writer that polls takes as much for less, so it stays out.

## Wrong guess

We took a lane's [rests](polling.md) to be enough. But they let a third of the time go to long yields before they begin. That suits a lane, for which polling halves the wait. A coordinator gains a few percent, and each long yield holds up every write.
With a busy loop on each of four cores, writes took 28% longer. With the longer rest they took 2% longer and 1% less, in two runs.

## Whole runs

86b64431 and 4eef5c83 then took turns under `goal twelfth --ram 16MiB --duration 2s`, as `quick` builds on 32 cores of an EPYC. The second also has [the lower limit on overlap](commits-in-flight.md#the-limit-and-what-a-hit-pays). Cells are three runs, in µs.

| | a write's p50, before | after | a hit's p50, before | after |
|---|---|---|---|---|
| flushes of 20 µs | 772, 814, 749 | 659, 676, 763 | 60, 62, 59 | 59, 61, 73 |
| of 500 µs | 1,896, 1,919, 2,032 | 1,900, 1,995, 2,033 | 57, 57, 66 | 61, 80, 77 |
| the same under `hot-block` | 1,914, 1,911, 2,076 | 1,825, 1,814, 1,944 | 54, 60, 76 | 51, 51, 70 |
| the shared disk | 2,298, 2,380, 3,807 | 3,066, 2,509, 2,941 | 53, 60, 76 | 61, 62, 73 |
| `shared-index`, which has no writes | | | 40, 44, 60 | 43, 40, 59 |

The last row runs the same code in both, and spreads by half. So **whole runs confirm only the gain with short flushes,** in two rounds of three.
With flushes of 500 µs a hit was slower in all three under `larkspur`, and quicker in all three under `hot-block`. The shared disk was slower in two. The smaller gains rest on the slices alone.

## An independent test

Reading the code found no way to lose or reorder a note: a poll ends in the same round as a sleep does, and an empty one only reads its last sources again.
Debug builds of three servers and three coordinators then ran on two shared cores, while two nodes read and wrote the same 64 blocks. Every 1.5 to 3 s a random coordinator was killed, frozen for 1.5 s or stopped, in turn.

| `poll` | flushes | faults | calls | the longest |
|---|---|--:|--:|--:|
| 500 µs | tmpfs | 14 | 10,658 | 0.03 s |
| 500 µs | 2 ms | 14 | 10,457 | 0.08 s |
| 5 s | tmpfs | 7 | 7,078 | 0.05 s |

Each history was linearizable, no call failed, and each audit was clean. Every stop took 0.1 s at most, and 6 s after the load a coordinator used 2% of a core.
On cores so crowded a coordinator may often have rested, and how much it polled was not measured. The lower limit on overlap was only read: it changes when commits overlap, and not how.

## Only where it pays

At 701cbfb8 a twelfth's read took 154 µs of CPU, or 3.5 times the bare messages', and nearly half of that was outside nodes and lanes. The goal is 2. The polling was blamed for that, for a hit's longer p99, and for case 710.
**It is a quarter of that CPU, and causes neither of the others.**

Switches took turns in whole runs of one `quick` build, on 32 quiet cores of an EPYC, with `--ram 16MiB --duration 2s`. Commit e0e8900f has them. Cells are one figure a run, in µs.

| flushes | | CPU for a read: coordinators and disk threads | lanes | a write's p50 | a hit's p99 |
|---|---|--:|--:|--:|--:|
| 500 µs | it always polls | 68, 73, 73 | 68, 67, 66 | 1,900, 1,860, 1,837 | 286, 247, 250 |
| | **it does not** | 55, 57, 54 | 66, 71, 67 | 1,878, 1,929, 1,870 | 239, 278, 245 |
| | nor do [commits overlap](commits-in-flight.md) | 28, 29, 29 | 58, 60, 62 | 2,191, 2,208, 2,224 | 223, 243, 234 |
| 20 µs | it always polls | 81, 80, 85 | 66, 67, 69 | 663, 677, 675 | 268, 265, 260 |
| | it polls while notes are frequent | 79, 76, 83 | 63, 64, 66 | 632, 639, 657 | 232, 239, 259 |
| | it never does | 54, 53, 52 | 69, 61, 66 | 799, 710, 735 | 277, 234, 254 |

Taking it out would be simplest, but with quick flushes a write would be 9% slower, and a lone one 567 or 649 µs in place of 420. So a lane polls only while its flushes take under 150 µs, and its polls mostly find a note.

**A wrong guess.** We first went by the mean gap between notes, in 69c66854. A lone writer then took 591 and 565 µs: its gaps are short enough only while it is polled for, so polling never began.
Now each poll in vain is made up for by 64 rounds without, or by four that find something. That rule was timed only on a disturbed host. A lone write took 538, 784, 432 and 636 µs, beside 1,096, 1,373, 502 and 525 with polling always.
Whichever ran first was slower, so those show nothing. At a twelfth with flushes of 20 µs one run gave 716 beside 697, and one that the host stalled gave 2,847 beside 623.

### What stands in the way

- **A read's CPU** falls by a tenth, to about 160 µs on this host, so the goal is missed. Overlap takes 26 µs outside the lanes and 7 in them, as smaller commits mean more wake-ups and flushes. It saves a write 330 µs, and a write may get no slower.
  Without it the sum would still be 125, of which nodes and lanes have 100.
- **A hit's p99** is 4% to 13% shorter without overlap, and no different without polling or late recall. So overlap is the only cause that we found of the 31% over 0.5.0, and explains a third at most. 0.5.0 was not run beside these.
- **Case 710** sets `poll = "0s"`, so nothing ever polled in it. The coordinators took 0.28 and 0.33 cores on disturbed hosts, where it allows 0.2. Each of 1,000 writes a second wakes three coordinators, which each receive, flush and answer.
  Half of their threads' time for notes is the kernel's. About an eighth looks like the record of all positions that begins each 32nd flush, which grows with the shards. Ending that would not be enough.
  Notes to [a majority only](the-whole-machine-at-the-peak.md#what-was-tried) would save a third, but lose the spare that hides a slow disk, which the same case tests.
