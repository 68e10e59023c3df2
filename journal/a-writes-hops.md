# A write's hops

## The problem

With flushes of 20 µs, as on flash that keeps its cache through a power cut, a write under a twelfth's load took 8.6 times a bare one in a trial of 0.5.0. Its three flushes were 130 of 432 µs. The goal is 5.
With [the seal beside the witness](the-seal-beside-the-witness.md) there are two in a row, so the rest had to be found.

## Where the time goes

b702717a traces each stage in every process. These are medians of the first of three runs, in µs from the moment that the primary orders the write. It was a `quick` build on 32 idle cores of an AMD EPYC, with one note under way.

| | loaded, flushes of 20 | with every switch below | alone, flushes of 500 |
|---|--:|--:|--:|
| the mirror has it | 77 | 54 | 88 |
| its writer begins | 131 | 76 | 113 |
| the flush ends | 212 | 148 | 668 |
| the mirror reports that | 251 | 166 | 695 |
| the primary hears | 291 | 198 | 722 |
| the note leaves | 363 | 206 | 732 |
| a second coordinator has it | 480 | 274 | 846 |
| its flush ends | 566 | 341 | 1,402 |
| it has answered | 606 | 370 | 1,439 |
| witnessed | 639 | 397 | 1,473 |
| sealed on both disks | 423 | 294 | 1,277 |
| the way from the caller and back, mean | 98 | 90 | 190 |

No stage of the log or the mirror computes for long: it takes under 10 µs from the mirror's report until a note is due, and as little from the last answer to the commit. The time is in six messages and three hand-overs between threads.
On this virtual machine a thread that sleeps takes 55 to 115 µs to run again, and a sleep of 20 µs lasts 55 to 75.

## The roofline

A bare write is two messages and a flush, between threads that all poll: 134 to 141 µs here. A write needs six messages and two flushes in a row, so about 2.5 bare ones with no wake-up, encryption or queue.
Alone with flushes of 500 µs, the two flushes take 1,100, and the hops 500 more. We take most of that for wake-ups, as each of six lanes sees only some of the writes.

## Options

Each by itself, in three runs in turn, loaded and with flushes of 20 µs.

| | a write's p50 | over a bare one | a hit's p50 | CPU for a read |
|---|--:|--:|--:|--:|
| the note waits for the seals | 839, 861, 817 | 6.0 | 67, 64, 56 | 164, 163, 153 |
| **it does not** | 746, 780, 684 | 5.3 | 61, 66, 54 | 161, 165, 154 |
| the store's writer polls for 1 ms | 653, 705, 663 | 4.7 | 62, 70, 60 | 200, 210, 197 |
| a coordinator polls for 500 µs after a note | 629, 631, 621 | 4.5 | 61, 58, 61 | 191, 192, 191 |
| notes are neither held nor paced, and reads do not go first | 686, 620, 664 | 4.7 | 70, 58, 65 | 170, 157, 165 |
| all three | 488, 443, 495 | 3.5 | 56, 53, 58 | 229, 225, 230 |

Both kinds of polling took a lone write with flushes of 500 µs only from 1,638, 1,651 and 1,578 to 1,594, 1,593 and 1,560. Its notes are 1.6 ms apart, so the coordinators slept all the same.

**The writer does not poll.** It takes a ninth off a write for a quarter more CPU, and the mean of all reads did not gain: 135, 145 and 131 against 139, 141 and 126.
A coordinator that polls gains more for less. But it was not timed on [a crowded host](a-crowded-host.md), where it takes turns from the servers, and notes that are not held gain nearly as much with no more CPU.

## Wrong guesses

- We expected waits in the primary's log and in the mirror, and found none. A mirror's report takes 20 to 40 µs to leave, as its lane must first see that the writer has ended.
- We feared that a second report for each commit would cost the lanes. The servers' CPU for a read went from 66, 66 and 58 µs to 65, 68 and 61.

## Left

The coordinator's wake-up is the longest hop. Polling only on a core that nobody else wants would remove most of it under load. A message ahead of the note could wake it for a lone write too, but would double what the coordinators receive.
