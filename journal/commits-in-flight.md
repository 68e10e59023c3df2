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

A change that finds the device busy waits half a commit, so overlap breaks even at a slowdown of 1.5. It also takes more flushes from whoever shares the device, so the limit is 1.25.
The time runs from the hand-over, so waking another writer counts against overlap. A verdict against it fades, and about one commit in fifty then tries again.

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

## The hand-over

The writer that has ended a commit takes the next under the same hold of the lock. Of the sleeping writers, the lowest is woken, so a store that never overlaps uses one thread and one AIO context.
