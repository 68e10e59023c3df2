# The seal beside the witness

## The problem

A write waited for three flushes in a row: its commit, the [seal](bugs/102-seal-before-acknowledging.md) and the witness. With flushes of 500 µs a lone write took 2,073 µs, which is 3.6 times a bare one.
Of that, the commit took 543, the seal 553 and the witness 672. Reads of the block wait behind it, and a database commits at a third of a local disk's rate.

Release 0.4.0 [did not wait for the seal](a-pair-does-not-wait-for-the-seal.md), and lost acknowledged writes by that ([805](bugs/805-a-pair-waits-for-the-seal-again.md)). So this time an acknowledged write had to leave the very bytes that it left before.

## The least

Take two runs. In one, the power fails after the witness has flushed and before the disks have. In the other, the write is acknowledged and both disks go back. All media are alike, yet the first must serve and the second must not.
So the witness follows the data. A tear and rot in the last commit look alike too, and with the coordinators lost only a later write to that disk tells them apart. So the seal follows the data.
But neither needs the other, and two flushes in a row are the least.

## Options

A model ran one shard with three writes, every subset of the sectors in flight, and up to four faults. It had no failover or resync. A prototype then timed the designs, as ratios to a bare write.

| design | in the model | flushes of 500 µs, alone; loaded | shared disk, alone; loaded |
|---|---|--:|--:|
| Three flushes | | 3.6; 5.0 | 4.9; 6.2 |
| **The seal beside the witness** | No new silent loss | 2.4; 4.0 | 4.0; 5.1 |
| That, and a start drops a commit that looks torn, as before | One spoiled block stops a lone server's shard | | |
| That, and a start keeps every commit | A plain power cut loses a block | | |
| That, with the note after the first disk | One fault stops the shard | | |
| The floor is the seal | Old blocks are served, if one is spoiled on both disks and the coordinators are lost | 2.7; 2.4 with flushes in flight | 3.8; 4.5 |
| The note beside the first flush | A plain power cut stops the shard | | |
| The witness answers from memory | Old blocks, after a power cut and two faults | | |
| The witness stores the bytes | As when the floor is the seal. Each coordinator would also carry all writes | at best 1.5; 1.4 | at best 2.6 |

## The rules

| step | guard | without it, in the simulator |
|---|---|---|
| A mirror reports a flush, and then the seal. | `MirrorReportsSealApart` | A disk drops an acknowledged write. |
| The note leaves once every disk in sync has flushed. | `NoteAfterEveryFlush` | The floor locks out the disk that has every acknowledged write. |
| The acknowledgement waits for the seals and the witness. | `CommitAfterEverySeal` | A disk drops an acknowledged write. |
| A start keeps a commit that looks torn if the floor covers it, | `StartKeepsWitnessedCommit` | One rotten block stops the shard. |
| and drops it otherwise. | `StartDropsUnwitnessedCommit` | A tear on both disks loses the block. |
| A lone disk has flushed only once it has read the write back. | `NoteAfterReadBack` | The floor covers a spoiled write, which no restart can then undo. |
| No note leaves early before version 7. | `EarlyNoteAwaitsVersion` | Back on 0.5.0, one rotten block stops the shard. |

The scenarios are in the simulator's `early_notes.rs`, and each ends in a power cut. Its storms now also spoil a block of an unsealed commit, and the next start asks the floor by the servers' own rule. A quarter of the random runs have four commits in flight.
`a_witnessed_commit_that_looks_torn_on_both_disks_costs_only_its_block_even_after_a_survey` does so on real processes.

No format changed. The start's question was there already for the stores of 0.4.0, and asks only coordinators whose map the directory accepts.

## What else took the floor for a seal

- **A term's opening.** A start knows a commit by its writes, so it would drop one that has only the opening of this shard and a spoiled write of another. An opening's note waits for its seal.
- **A newcomer.** Commits wait for it before the map has it. Its start would find no proof in the floor, so only its seal counts.
- **`restore survey`** opened the store, which dropped the commit for good, though the coordinators might return. It now only reads such a store. `apply` drops the commit, as nobody was told of its writes and the plan sets a new floor.
- **A mirror that takes over alone** read back only the writes above the floor, as the rest were "on the other disk too". That disk may now drop them. So it reads back all that it has not seen commit, as a primary does.
  That undoes [an earlier choice](reading-writes-back.md#wrong-guesses), which feared to write a good block again. Three scenarios rotted the mirror's copy just after a write, and the mirror now mended it. They wait for a heartbeat first.
- **Pushback** still times a write until it is sealed, and so does the first of `write_stages_us`. The witness's stage is now only what outlasts the seal.

One option was to let a server that is out of sync keep such a commit too. Then every torn mirror would keep its tear, and a power cut once made a sound disk suspect that way.

## What it costs

- A mirror sends two small messages for a commit, where it sent one. Under load they share a packet.
- After a power cut that tore a commit, a server asks the coordinators before it opens its store. It needs them for its map anyway.
- A note may still be on its way when a start asks, or have reached only a coordinator that does not answer. If every disk of the shard has then spoiled that commit, or lost both its heads, the shard refuses until `accept-loss`. No acknowledged write is lost.
- A write can now be under the floor a flush sooner. If its only disk then spoils it, the block is lost though nobody was told of the write. So it would have been a moment later.

## What it gains

One `quick` build on 32 idle cores of an AMD EPYC, with a switch for the early note, and runs of 2 s in turn. It had [several commits in flight](commits-in-flight.md), one note under way, and a trace of the hops. Times are µs.

| | the note waits for the seals | it does not |
|---|--:|--:|
| `one-write`, flushes of 500: p50 | 2,210, 2,222, 2,132 | 1,638, 1,651, 1,578 |
| `twelfth`, flushes of 500: a write's p50 | 3,064, 3,111, 3,029 | 2,542, 2,621, 2,449 |
| its p99 | 4,121, 4,309, 4,149 | 3,783, 3,996, 3,559 |
| a hit's p50 | 65, 59, 57 | 62, 72, 52 |
| a hit's p99 | 248, 288, 224 | 290, 279, 211 |
| `twelfth`, flushes of 20: a write's p50 | 839, 861, 817 | 746, 780, 684 |
| a hit's p50 | 67, 64, 56 | 61, 66, 54 |

So a write is one flush shorter, and a hit moves only within the noise. Under load with flushes of 500 µs, a note then still waited 490 µs for the answer to the one before, and 410 for a coordinator's flush to end.
[The hops](a-writes-hops.md) are the rest.

## A test that raced

The test on real processes first copied each disk between its flush and its seal, with flushes of 60 ms. On a busy machine it missed that moment in 5 runs of 20.
It now lets the write end, and puts the later heads back. It fails with `disk-behind` if the start asks no floor, and also if the survey may write.

## Tried against it

An independent test cut the power of two to four servers, and often of the coordinators too, under a node that checked every answer. All directories were on `powerfs`, which keeps, loses or tears each unsynced write.
Each server's flush first slept for 10 to 80 ms. That widens the time between a flush and its seal, and lets [commits overlap](commits-in-flight.md#tried-against-it). A quarter of the starts lost their power again. After each round all blocks were read.

| among 326 rounds | |
|---|--:|
| One disk, at times a lone one, flipped or lost a block, a page or a head just before the cut | 136 |
| One disk was put back by up to 0.3 s | 11 |
| Each process started as 0.5.0 or as this build, at random, until a `finalize` under load | 60 |
| Snapshots were taken, deleted and compared, and a coordinator was down unless all had lost their power | 68 |

No answer was wrong, no block was lost, and every shard came back. A start does not log that it has kept a commit, so how many rounds reached that is not known.
In six more runs both disks were put back by up to 0.2 s, and the coordinators lost their power. Four times some shards refused as `disk-behind`, and none gave an old block.
