# Reading a hot block while its node writes it

**Problem.** A writer dropped its frame before it sent the write, so its node's reads of that block waited for both disks and the witness.
At the peak that was up to a tenth of all reads that wait, for milliseconds each. In a trial at a quarter of the peak it was 100 µs of a mean of 247, and 30 blocks caused 86% of it.
Other nodes' reads never waited: they borrow the committed version.

## Options

The trials took turns within one run, on 8 cores of a Xeon, at a quarter of the peak. Times are µs.

| option | reads behind a write | mean of all reads | verdict |
|---|--:|--:|---|
| Drop the frame first, as 0.5.0 does | 6.9% | 287 | |
| Keep the old bytes, with no recall | | | **Wrong.** Another node reads the new version, and this one then the old. `bench` and the simulator both saw it |
| Keep every frame, and recall it once the write is safe | 1.0% | 197 | Every write pays two messages, and a hit's p99 went from 634 to 952 |
| **The same, for hot blocks** | 0.9% | 181 | Chosen |
| Answer the writer at once, and hold other nodes' reads until it has changed frames | | | Not built. No read of the writer's would wait, but a frozen writer would stop all readers for a lease, and every answer that shows a version would need the hold |
| Recall when the disks have the write, beside the witness | | | Not built. The write would lose no time, but reads would wait for the witness, which is half of it |
| Answer such reads with a glance, as behind an update | | | Not built. Each would be a read of flash, and would break the order of a node's calls, which only a hit may |

## What was built

The write has one new field, `keeps_frame`. The primary needs little: it frees no grant for such a write, and wherever a safe write finds a holder, it recalls that. So the guard that a commit waits for the holder carries P3 as before.

**Overlapping writes.** The trial kept a frame under one write. But a node's hottest row is written again before its last write ends, and such a block never got a frame back.
So a writer that keeps its frame is granted each version even under later writes, and the waiting readers are answered from that.

**Which blocks.** One read behind a write makes a block hot, and three kept frames in a row without a hit end that. We first counted writes instead. The fourth of four overlapping writes then dropped the frame of the hottest block of all, which a scenario showed.

**A write without a caller.** A node's read after "outcome unknown" must be final, so no hit may pass such a write. The first trial broke that in 9 seeds.

| how the caller goes | what ends the frame | guard |
|---|---|---|
| Its time runs out | The node, before it tells the caller | `OrphanHidesFrame` |
| Its future or queue is dropped | The drop, which takes the locks of the lanes that it has written to. A dropped read still takes none | the same |
| A gateway's client hangs up | Nothing could, without a system call in each hit. So a tied queue keeps no frame | `TiedWriterHidesFrame` |
| It goes after a lost connection, behind a write that is retried | The node has then forgotten the write, so the primary grants a retry nothing under later writes | `RetryIsNotRegranted` |

An engine's buffer has the new bytes already, so it keeps nothing. SQLite's writes are all conditional, and an old frame would only doom the next such write. So neither changes.
A server of version 6 would free the grant, so the node looks at what the connection speaks (`KeptFrameNeedsVersion`). Nothing is stored, so it needs no finalize.

## The seed that failed

With the trial, seed 9000000131 broke `Counted`. We guessed that the trial's hiding sent no notice, which would leave a grant behind a refused write. It did lack that, and a scenario now covers it. **But the guess was wrong:** no write touched those two blocks.
Their node had read them ahead through a relay, and let that connection rest. Then it died together with the relay's machine. At 5f34b55b nothing ended a resting connection, and the simulator's audit sent keepalives only where the far end was a node.
The trial had only shifted the seed's timing. 46bcced3 had since fixed the cause, and `a_resting_node_that_dies_with_its_relay_is_unlisted` now stages it.

## What it gains by itself

82a9dfd1 and 21097663 in turn, as `quick` builds on 32 cores of an AMD EPYC, with 12 nodes and 36 servers. Cells are the median of three runs, and their range. Times are µs.

| | before | after |
|---|--:|--:|
| `--rate 500k`: thousands of reads a second at the servers | 446 (436 to 449) | 472 (465 to 473) |
| `--access-rate 900k`: reads behind a write | 9.2% (8.4 to 10.3) | 2.5% (2.4 to 3.1) |
| ms of wait in 1,000 accesses | 1,462 (1,284 to 2,364) | 1,487 (1,316 to 2,274) |
| the mean of all reads | 1,632 (1,420 to 2,785) | 1,655 (1,410 to 2,691) |
| a hit, p50 | 559 (515 to 971) | 741 (673 to 929) |
| a write, p50 | 6,947 (6,513 to 8,344) | 7,733 (7,700 to 8,503) |
| thousands of recalls a second | 23 | 39 |
| a node's CPU for a read | 24.0 (24.0 to 24.7) | 24.4 (24.3 to 24.6) |
| `hot-block`: thousands of accesses a second | 623 (608 to 629) | 677 (653 to 706) |
| the mean of all reads | 461 (459 to 482) | 320 (302 to 325) |
| a write, p50 | 3,660 (3,631 to 3,828) | 4,637 (4,078 to 4,653) |
| `write-heavy`: thousands of accesses a second | 287 (272 to 323) | 318 (294 to 358) |
| the mean of all reads | 713 (653 to 753) | 389 (334 to 436) |
| a write, p50 | 3,326 (2,890 to 3,445) | 3,555 (3,283 to 3,830) |
| `shared-index`, which has no writes: thousands of accesses a second | 909 (834 to 917) | 890 (884 to 928) |

The last three workloads ran at `--depth 32`, with 8 MiB in each server. In the first row `perf` watched two nodes, which then fell behind, so that run's waits say nothing.

**At the peak itself, on this machine, the total wait did not fall.** Its nodes are 96% busy there. A third of the writes now cost a recall, and the queue behind the node's thread takes back what the hot blocks gain.
[The node's profile](the-nodes-profile-at-the-peak.md) has the rest. Of the reads that still wait, some fall into the recall's round trip, and some are the first under a write of their block.

**What it costs.** A hot block's write takes one more round trip. If its node freezes meanwhile, the write commits only when the lease ends, as any write of a block that the node holds would.

## What checked it

- 3,100 seeds as it is, 808 of them with lying detectors. Those kept only 3,500 frames, so 8,500 more ran with every frame kept (the switch `k` of e77fc27b), 2,000 of them with lies. They kept 133,000, and none failed.
- `chaos` and `chaos --mixed full`, with 14 faults each. The latter had 18,461 writes of unknown outcome, and 8,764 final reads.
- `bench` of this build against servers of 5f34b55b, and the reverse, with no wrong answer.
- `tests/late_writes/kept_frames.rs` drops futures and queues, and lets time run out, on real processes.

## A second check

An independent test read the code for a way in, and then tried real processes. A read was stale if it gave an older version than any call that had returned before it began.
A write was late if anybody ever read it, though its node had given it up and then read an earlier one.

| load | faults | result |
|---|---|---|
| One to three futures of a hot block, of which the last or all are dropped after up to 1.5 ms | 12 kills, freezes and stops of servers, with an audit under load after each | 13,900 drops, 12,687 of them over a readable frame. No stale read, late write or second copy. |
| The same, with a node that is not told of a drop | the same | 6,277 late writes, so the check can see them. |
| Three processes of the C library, for 60 s. A third of the writes have 0.3 to 100 ms, and two nodes write one block | The writer frozen for up to 2.5 s, 11 times, and 12 faults of servers or coordinators | About 120,000 reads passed their node's write, and 6,938 writes ran out of time. None was stale or late. |
| That for 45 s each: the second writer with 0.5.0's library; the first with it; and the new library on 0.5.0's servers | the same kinds | None stale or late. |

SQLite's writes are conditional, PostgreSQL's are an engine's, and the gateway's are tied, so none of our own callers can read under its write.
The simulator used to tell no node that a caller had left. One node in each run is still not told, so that check is as strict as it was.
