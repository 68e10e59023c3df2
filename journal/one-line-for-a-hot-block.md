# One line for a hot block

Commit 559d7c8c.

## The problem

Rule 72 had grown five kinds of write, credits, and a memory of missed turns, and [444](bugs/444-reads-between-writes.md), [460](bugs/460-a-distant-write-missed-every-turn.md),
[464](bugs/464-distant-writers-hold-up-an-update.md) and [469](bugs/469-slow-updates-get-a-turn-each.md) were still open. There were four causes.

- A write waited in line without its bytes. So it needed a turn, which cost the line its round trip, or which it missed.
- A turn took no account of distance.
- A turn started callers for 5 ms. On a slow host that is one caller, so each paid a hand-over.
- Losers of conditional writes had their own queue on the node, which had to bargain with that of the updates.

The least that a round of the line can take is its functions' time, a round trip for each updating node, and one for the farthest writer.
A success of `write_if` needs a commit and a read besides.

## The design

A write waits with its bytes, and needs no turn. It counts as still in the network, so the rules for late writes hold unchanged if it is challenged when it leaves the line.
All writes in line are challenged together. On the node, updates and losers share a line, and a turn serves all of one kind who wait.

Each row is simulated, and shows one of the changes.

| case | change | before | after |
|---|---|--:|--:|
| 16 writers at 380 ms and a near updater: writes of each in 12 s | bytes in line | 5 or 6 | 13 or 14 |
| 5 writers of 8 at a time at 200 ms: batches of each | the same | 11 or 12 | 26 or 27 |
| 5 loops of `write_if` at 200 ms and a near updater: wins of each | turns allow for distance | 0 | 1 to 4 |
| the same | so does a loser's grace | | 4 or 5 |
| 160 updates of 6 ms from four nodes, 10 ms away | a turn serves all | over 5 s | 1.2 s |

Reads now ride on discards, on updates and for engines, and a conditional write that cannot hold rides too. The fear of 444, a discard past the volume's end,
needed no new message: the primary already tells a node of a shrink before any answer.

## Long waits of updates

Four nodes each had 16 updaters, a writer and four readers. The table has the longest wait in seconds, over six seeds. The pause is 0.5 s of a node or either server.

| function, network, sync in ms | before | with a pause | after | with a pause |
|---|---|---|---|---|
| 0.3, 0.05, 0.5 | 0.08 to 0.11 | 0.5 to 0.7 | 0.07 to 0.10 | 0.5 to 0.7 |
| 6, 0.05, 0.5 | 0.5 | 0.9 to 1.1 | 0.7 | 0.9 to 1.5 |
| 3, 3, 10 | 0.9 to 1.1 | 1.2 to 1.7 | 0.5 to 0.7 | 0.7 to 1.2 |
| 6, 10, 20 | 3.7 to 4.1 | 3.5 to over 4.5 | 1.2 to 1.8 | 1.2 to 2.4 |

So a slow host alone gave waits of seconds, by the hand-over for each caller, and a pause adds about its own length. That fits the waits of the [seventh check](promise-check-7.md).
They were not reproduced on real processes: with pauses of 0.55 s under that check's hot load, the longest update took 1.3 s before and 1.2 s after, in one round each.
The second row is a loss. A caller who just misses its node's turn now waits for whole batches.

## Throughput

`waits hot` on two one-lane servers on tmpfs, three alternating runs on a noisy host with 32 cores, before the leaderless witness. Adds a second:

| | before | first version |
|---|---|---|
| `update`, 1 caller | 675, 666, 502 | 803, 638, 709 |
| 64 threads | 11,971, 11,929, 7,965 | 12,558, 10,712, 9,748 |
| 12 nodes | 5,558, 5,032, 3,059 | 6,206, 4,784, 4,062 |
| 4 nodes of 16 | 12,634, 11,779, 6,050 | 12,914, 7,418, 8,288 |
| `write_if`, 1 caller | 598, 780, 451 | 625, 686, 614 |
| 2 threads | 691, 794, 457 | 628, 629, 493 |
| 2 nodes | 715, 772, 437 | 563, 616, 470 |
| 12 nodes | 703, 735, 442 | 667, 591, 539 |
| 4 nodes of 16 | 594, 639, 452, at 2.9 tries | 648, 598, 595, at 2.0 |

Small races seemed to lose a fifth, as a loser asked for the turn only after its conflict. So a node that expects to lose now asks with its write, and one that has the block
cached does not ask. That version has not been timed against the old one.

## What lost, and wrong guesses

The first four were rejected on paper.

- Challenging a write while it waits would save a round trip. But its caller may give up after answering, and the write then lands on a later one.
- Letting all writes go between any two turns: twelve near updaters would each wait for a distant round trip.
- One length of 1 s for every turn: a stuck function would cost that.
- Resting for a time, and not for a number of conflicts, after a loser stays away: with many nodes on one lock, the wasted turns add up to all the time.
- A batch first stopped starting callers at 1 s less its patience. After a pause every loser asks for 1 s, so each turn served one again, and a wait took 2.8 s. It now stops at 0.5 s.
- A glance first passed any update. Seed 2000000124 had one whose caller had left, and a read that was not final. That is now a guard.
- The design was to need less code. The primary's turns fell from 303 lines to 172, and seven time constants to three. But the rules as a whole grew by 224 lines, about 80 of them for riders and glances.

## Three tests that had been weakened

- A frozen writer's challenge held a block for a lease. It is now dropped after 1 s, like a turn, and 300 timings meet 1.1 s.
- A stuck function cost up to a tick more than 100 ms, and a read waited for the commit of its node's update. Turns now end at the tick before, and the read glances. 60 timings meet 140 and 10 ms.
  The price is that a function of 75 to 100 ms may run twice.
- `a_hot_row_starves_nobody` has no turns. Its five seeds meet 20 ms since the leaderless witness, and so do 29 of the first 30. In seed 17 a write takes 20.6 ms,
  behind two syncs of the mirror that take 10 ms each. No queue can shorten that.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Rule 70: A node sends up to 64 writes of a block without waiting. Each names its **predecessor** by its receipt, and is ordered only if that has been. Otherwise it is held behind a held one, or its node is told to send it again. After any refusal the node sends none until all are answered. It gives back a grant that arrives while a later write is in flight. A read that waits between two writes, discards or updates with no caller's condition when the first is first sent **rides** on that one: later writes pass it, and it takes that write's bytes once they commit. A write on the condition of an earlier version rides too, and ends as a conflict. If the write is refused, a rider is sent as usual. If it is given up and may have been ordered, it stays for its riders, and is sent again only with a condition that cannot hold. If the primary cannot tell its outcome, they fail.
- Rule 71: An **update** reads the block's last ordered version, or the bytes that the update before it on its node has left. Neither need have committed. Its write is ordered only directly after that. Its receipt leaves the condition out, and it runs again only once no attempt can have been ordered. One that writes nothing sends a **confirmation**, which is answered with the block's last ordered version once that has committed. A read behind its node's updates sends a **glance**, which borrows the committed bytes, unless the caller of one has left.
- Rule 72: A turn serves the callers who wait on its node when it comes: the updates, or else those who keep losing conditional writes, who are told one at a time. It ends when the node gives it back, when it has gone unused for as long as the node asked, or after 1 s. A node asks for 100 ms and two round trips. A node's own writes go on during a turn for its losers. An update waits through one such turn at most: if a plain write is then behind it, the losers are told at once. A write needs no turn. It waits with its bytes, and counts as still on its way. When the first write reaches the head, all in line are challenged together, and are then held as in rule 30. One whose condition has failed leaves the line.
