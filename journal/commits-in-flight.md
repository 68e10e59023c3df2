# Several commits in flight

## The problem

A store had one commit at the device at a time. Under a twelfth's load, with flushes of 500 µs, a write waited 353 µs for the commit before it, and its own then took 547.
With the same wait at the outbox and at the coordinators, that was a third of a write. See [the floor](a-writes-floor.md).

## Options

A first trial had switches, and was for timing only. Cells are a loaded write's ratio to the floor, with the seal beside the witness and notes that are not held.

| | one shared disk | flushes of 500 µs | of 20 µs |
|---|--:|--:|--:|
| one commit at a time | 4.2 | 3.3 | 7.4 |
| four commits in flight | | 2.9 | |
| and four flushes of the witness | 6.3 | 2.4 | 9.1 |

So no fixed depth suits every device, and a setting would be wrong by default on most. These rules were considered:

| rule | why not |
|---|---|
| Overlap if a commit takes longer than some time | The shared disk's commits take as long as those of 500 µs, and it flushes one at a time. |
| Measure once, at the start | It slows each start, and misses the neighbours that share the device later. |
| Widen while commits come near the best time ever seen | A device with jitter is never near its best, though it overlaps well. |
| **Compare commits that began beside another with those that began alone** | Chosen. Both meet the same load and the same jitter. |

A change that finds the device busy waits half a commit, so overlap breaks even at a slowdown of 1.5. It also takes more flushes from whoever shares the device, so the limit was 1.25, and [is now 1.16](#the-limit-and-what-a-hit-pays).
The time runs from the hand-over, so waking another writer counts against overlap. A verdict against it fades, so that a few commits in a hundred try again.

## What it must not break

The trial corrupted blocks on both mirrors. So the crash tests came with the change: they stand in for the writers, land each write of each commit at a time of their own, end the flushes in any order, and refuse some for lack of space.
A flush there makes nothing of another commit durable. Each cut is checked twice: alone it keeps all that is flushed, and with a spoiled slot all that is sealed.

| trap | answer |
|---|---|
| The zeros for fresh space overtake the next commit's blocks | No commit begins beside one that has zeros. |
| "Sealed is durable less one" | A head seals only what was durable when its commit began. The model found the naive rule silently old at three faults. |
| A slot is freed while a start may still go back before its commit | It is freed once that commit is sealed. |
| A head says how far the journal was durable when its group was closed | It now says so when the commit begins. |
| A power cut tears four heads, and a start takes that for lost commits | Each head says how many may follow it, and the next ones keep to that. |
| A new head overwrites the one that a start falls back to | A commit waits for that one's successor to be sealed. |
| A read-back overtakes the write that it checks, and blames the disk | Such a commit waits for all before it. |
| Two commits each replace the list of lost pages | Each takes out only those that it began with. |
| The floor proves one of several unsealed commits flushed | A start keeps the commits up to that one, and judges the later ones as before. |
| The kernel reports a failed write to only one `fdatasync` of an open file, so the wrong commit might hear of it | Each commit has an open file of its own. This one was read in the kernel's documentation, and not staged. |

**A head that allows four hides more.** A start notices lost heads only if there are more than a crash can tear. So a head allows four only if its changes had to wait, and an idle or stopping store adds up to three more empty commits.
At rest it then notices any loss of heads that costs a write, as before. For 30 ms after a crowded write it takes the loss of both copies of up to four heads for a tear, and only the floor shows the difference.

0.5.0 would recover these commits, but would take such heads for those of an interrupted start, and overlook damage to the ring. So nothing overlaps before version 7.

The first eight answers, and the empty commits at rest, were each taken out in turn. The random cuts noticed three. They missed even the zeros that the first trial had died of, as their store never outgrew its first 2 MiB.
So the other six have tests of their own, and now each of the nine fails a test.

On real processes, two servers were made to overlap always, on a file system whose flushes take up to 3 ms and cover only the writes before them. In 48 rounds of power cuts under load, with and without a flash cache, no block was lost and no store needed a salvage.

## What it gains

One `quick` build with the switches of commit ab179290, on 32 idle cores of an AMD EPYC: `goal twelfth` for 2 s, the variants in turn. One note was under way at a time, and each commit got a seal of its own at once. Times are µs.

| flushes | overlap | a write's p50 | its p99 | mean until sealed | a hit's p50 | CPU for a read |
|---|---|--:|--:|--:|--:|--:|
| 500 µs; floor 622 to 627 | never | 2,566, 2,595, 2,652 | 3,594, 3,647, 3,721 | 1,620, 1,623, 1,648 | 47, 52, 57 | 111, 115, 121 |
| | by the rule | 2,437, 2,433, 2,533 | 3,500, 3,453, 3,643 | 1,462, 1,458, 1,494 | 55, 55, 64 | 127, 127, 137 |
| 20 µs; floor 124 to 147 | never | 661, 721, 735 | 1,330, 1,465, 1,616 | 422, 432, 466 | 53, 67, 69 | 149, 157, 160 |
| | by the rule | 700, 674, 1,112 | 1,391, 1,497, 6,545 | 445, 429, 918 | 58, 57, 88 | 155, 152, 178 |
| | always | 758, 702, 730 | 1,609, 1,404, 1,483 | 469, 446, 454 | 65, 52, 58 | 162, 149, 154 |
| | by the rule, and a writer polls | 673, 651, 779 | 1,490, 1,523, 5,149 | 382, 365, 528 | 60, 56, 74 | 198, 193, 208 |
| the shared disk; floor 381 to 437 | never | 2,970, 2,693, 2,140 | 5,001, 4,588, 3,582 | 2,144, 1,982, 1,571 | 68, 56, 48 | 135, 121, 119 |
| | by the rule | 2,734, 3,164, 2,875 | 4,665, 5,263, 5,448 | 2,017, 2,323, 2,114 | 51, 58, 53 | 123, 126, 123 |
| | always | 2,836, 2,753, 2,812 | 5,366, 4,858, 4,985 | 1,971, 1,946, 2,015 | 60, 52, 62 | 136, 127, 138 |

The host withheld CPU during the third round with short flushes. A writer that polls takes 60 µs off the disks' part for two cores, and the witness then takes most of that back, so it stays out.

## Seals took half of the places

That gain of 160 µs cost a tenth more CPU, and hits were slower. A server at this load wants 1.6 commits in flight for its writes, and as many again for their seals.
A model of the queue, with random arrivals, commits of 570 µs and a witness of 780, gave:

| an empty commit begins | mean until flushed | until sealed | a write's p50 | commits for a write on a disk |
|---|--:|--:|--:|--:|
| with one place in all | 940 | 1,510 | 1,744 | 0.62 |
| whenever one of four places is free | 646 | 1,238 | 1,379 | 1.59 |
| beside one commit at most | 610 | 1,293 | 1,350 | 1.43 |
| **only on an idle device** | 595 | 1,382 | 1,395 | 1.17 |
| at once, with eight places and a larger ring | 572 | 1,142 | 1,350 | 1.99 |

The witness begins at the flush and takes longer than a seal, so a late seal costs next to nothing. Waiting for an idle device saves a quarter of the commits, and needs the least state.

## Against the goals

The same method, with late seals and [several notes in flight](notes-in-flight.md). The host was busier, and withheld CPU in the first round. Every 64th commit was looked at, to see whether it began beside another.

| flushes | overlap | a write's p50 | its p99 | a hit's p50 | CPU for a read | commits beside another |
|---|---|--:|--:|--:|--:|--:|
| 500 µs; floor 672, 659, 606 | never | 2,247, 2,263, 1,939 | 3,437, 3,244, 2,529 | 88, 82, 47 | 179, 176, 131 | |
| | by the rule | 2,726, 2,095, 1,806 | 6,197, 3,123, 2,449 | 106, 81, 54 | 203, 186, 151 | 76 to 79% |
| 20 µs; floor 186, 146, 132 | never | 971, 863, 637 | 2,195, 1,883, 1,250 | 90, 72, 46 | 186, 171, 138 | |
| | by the rule | 1,009, 805, 630 | 2,079, 1,623, 1,245 | 87, 64, 47 | 189, 167, 138 | 10 to 15% |
| the shared disk; floor 892, 592, 414 | never | 7,234, 3,351, 2,925 | 17,285, 6,173, 5,472 | 95, 79, 63 | 151, 163, 148 | |
| | by the rule | 8,954, 3,260, 3,607 | 28,361, 6,795, 8,200 | 108, 94, 75 | 156, 173, 162 | 53 to 62% |

| goal, over the floor | the two calm rounds | |
|---|--:|---|
| 2.5 with flushes of 500 µs | 3.2, 3.0 | **missed.** Two flushes take 1.8 floors here, and [the hops](a-writes-hops.md) 0.8 with no queue. |
| a p99 of at most twice that p50 | 1.5, 1.4 | met |
| 5 with flushes of 20 µs | 5.5, 4.8 | met once |
| 4.2 on the shared disk | 5.5, 8.7 | **missed,** also with no overlap |

So overlap takes 7% off a write with flushes of 500 µs, for 6 to 15% more CPU.

**The rule is too lenient on the shared disk.** We had expected it to turn overlap off there, and it did not. Over both sets of runs a write was slower with it in four of six rounds.
Those commits took twice as long as lone ones in the mean, but the rule caps each stall. It also cannot see that its flushes slow the lone commits and the witnesses.
With flushes of 500 µs the slowdown is under 1.09, so a limit of about 1.15 is the first thing to try.

## The limit, and what a hit pays

Whole runs differed by more than the limits did, so these took turns [in slices of one run](the-whole-machine-at-the-peak.md#method), on a Zen 3. The limit applies to the store and the witness alike. Cells are medians of the slices, in µs.

| | a write | a hit | CPU of the writers and coordinators, for a read |
|---|--:|--:|--:|
| the shared disk: 1.25 | 2,190 | 56.6 | 65.5 |
| **1.15** | 2,100 | 54.3 | 46.7 |
| no overlap | 2,140 and 2,090 | 52.8 and 53.1 | 34.2 |
| flushes of 500 µs: 1.25 | 1,840 | 60.7 | 68.2 |
| **1.15** | 1,820 | 60.6 | 68.6 |
| no overlap | 2,170 | 53.3 and 54.6 | 20 |

So on the shared disk overlap gains a write nothing, and 1.15 ends most of it. In a later run, turning the rest off changed a hit by under 1%, and a write by -3% at the store and 0 at the witness.
With 1.12, writes with flushes of 500 µs took 2 and 5% longer on a busy host. At 1.15, one stall of four commits would have ended overlap, which a test forbids. So the limit is 1.16.

**Where overlap pays, a hit is slower.** These are two more runs with flushes of 500 µs and a floor of 616, with [coordinators that poll](a-coordinator-polls.md).

| overlap | a write | a hit | hits over 150 µs | all reads |
|---|--:|--:|--:|--:|
| none | 2,160, 2,110 | 48.8, 46.9 | 1.2%, 0.9% | 107, 103 |
| at the store | 1,960, 1,930 | 51.6, 50.0 | 1.6%, 1.4% | 110, 108 |
| at the witness | 1,960, 1,950 | 51.2, 49.7 | 1.6%, 1.7% | 110, 108 |
| **at both** | 1,800, 1,770 | 54.0, 50.7 | 2.1%, 2.0% | 112, 109 |
| at both, with two commits at most | 1,810, 1,760 | 52.7, 47.8 | 1.8%, 1.2% | 111, 106 |

A write gains 350 µs, and the ten reads that come with it lose 55 together. So both stay, and **the goal that a hit be no slower is missed,** by 8 to 13%.
We guessed that woken writers took the lanes' cores, but the lanes switch no more often. They make no more sends either, yet work an eighth longer, and the nodes 5%. We did not find why.
Two commits at most may win back a third, which is at the edge of the noise. It was not timed under more writes, where it would queue them, so four stay.

Two more things gave a write nothing: an empty commit beside one other, and heads that always allow four.

## The hand-over

The writer that has ended a commit takes the next under the same hold of the lock. Of the sleeping writers, the lowest is woken, so a store that never overlaps uses one thread and one AIO context.

## The CPU of a commit

On tmpfs the lanes commit by themselves. In a profile of `goal peak` on four cores, with long heads, the store's own code took a tenth of the lanes' time, reads included. Its `pwrite` calls took a twentieth, and `fdatasync` nothing.
No function of a commit reached half a percent, while the sockets took nearly a quarter. [Short heads](short-heads.md) take two fifths off the bytes of those calls, and we left the rest.
Mapping the heads into memory would save four calls for a write, but only on tmpfs, where nobody keeps data.

## Tried against it

The [power cuts of an independent test](the-seal-beside-the-witness.md#tried-against-it) lost nothing. FUSE lets one flush of a file run at a time, so there each flush slept first. A tenth of them or so then began beside another, and hundreds as the fourth.
Sixteen cuts on a nearly full ext4 held as well. Then a single flush went wrong while another was under way:

| it | the server | calls that failed |
|---|---|---|
| failed with `EIO` | exited, and said why | none |
| failed with `ENOSPC` | went on | some 25 writes, as on a full disk |
| hung | was reported as `disk-hung`, and its partners went on | none |

A power cut followed each, and no block was lost. `EIO` or `ENOSPC` ended a coordinator, and the others went on.
