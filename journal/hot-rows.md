# Hot rows

## The problem

With 0.2.0 one thread added to a counter 24,990 times a second with `read` and `write_if`. 64 threads managed 734, and 12 nodes 4,475,
of which some waited a second. There were three causes. A node had one request in flight for a block, so every write cost a mirrored commit.
Every contender sent 8 KiB to be told that it had lost. And the winner, who is awake and has the block, won again.

## Pipelined writes

| way to keep the order | why not |
|---|---|
| The primary counts each connection's writes of a block | New state for each block, which a failover loses. |
| Refuse all of a connection's writes after one refusal | One hot block would stall its whole link. |
| **Name the predecessor by its receipt** | |

Receipts are already kept for every unanswered write, and survive a failover. A conflict, and a discard that changes nothing, leave none.
So what follows them is refused, which is right: their retry could otherwise pass it. The node then waits for all answers and sends the rest again.

## Updates

A turn could have been a lock, with a lease, fenced like a grant. Then a slow function would hold a block for 1.25 s, and every failover rule would
have to know of it. Instead every update is a conditional write and the turn only makes it likely to win. A turn can be dropped at any moment, and
the price is that a function may run again.

Three things were wrong in the first design, and were found by reading it:

- A function that declined was to return once the write that it had read was answered. But that answer may be slow, and another node's later write
  acknowledged before the update began. So a decline always asks the primary.
- A chained write names what it read first by its predecessor, and in a retry by a version. With the condition in its receipt, the retry missed that receipt.
- When a predecessor times out, its successor may still have committed. It must ask before its function runs again.

Each is now a guard. One thread could run the others' functions and save a wake-up for each. That was not built: functions would have to be `Send`,
and one that blocked would hold a stranger's thread. For the same reason a queue has no `update`: its functions would run only when it is polled, under the turn.

## Unchanged `write_if` loops

The library cannot tell which of two writes at the right version is from the caller whose turn it is. A thread id would do for blocking calls and for no others,
and letting one write pass another breaks the promised order. So only results wait, which are final: losers are told one at a time, and winners at the end of the round.
Between nodes the primary knows who is who, and tells a conflict together with the turn.

A loser that does not come back, as with a lock, costs the rest 2 ms. Each time that happens the next round needs four times as many conflicts.

The simulator's fairness test found that a node's updates starved its own `write_if` callers completely, 200 to 0: a loser always read in one batch and wrote after the next.
Updates now let one conditional write win between batches.

## Figures

`waits hot` with two one-lane servers on tmpfs, on 12 cores of a busy Zen 5. Each is the median of three runs of 1 s, and every sum is checked.
The servers used 1.3 to 1.9 cores, mostly by polling. "Before" is the commit before this work. The nodes of a row share one process.

| call | callers | adds/s | of one thread | tries an add | longest wait | fewest to most | nodes' cores |
|---|---|--:|--:|--:|--:|--:|--:|
| `write_if`, before | 1 | 19,800 | | 1 | 0.3 ms | | 1.0 |
| | 64 threads | 512 | 3% | 31 | 744 ms | 3 to 16 | 2.1 |
| | 12 nodes | 3,310 | 17% | 11.7 | 895 ms | 2 to 2,152 | 9.2 |
| `write_if` | 1 | 18,500 | | 1 | 0.4 ms | | 1.0 |
| | 64 threads | 6,700 | 36% | 2 | 13 ms | 105 to 110 | 1.2 |
| | 12 nodes | 5,810 | 31% | 2 | 4 ms | 484 to 486 | 4.4 |
| `update` | 1 | 20,600 | | 1 | 0.4 ms | | 1.0 |
| | 64 threads | 14,800 | 72% | 1 | 7.5 ms | 231 to 235 | 2.2 |
| | 12 nodes | 9,580 | 46% | 1 | 4 ms | 798 to 801 | 5.7 |

Eight more runs of one thread, in turn, gave medians of 19,600 before and 20,400 after. The goal of 50% for 12 nodes was met in two runs of four (46, 48, 52 and 53%).
Each of those adds has a round trip to a node that has gone to sleep. Waking the next in line early is the thing to try.

Commit 937eace has the two options that lost:

| option | result |
|---|---|
| The turn passes at the commit, so no function sees another node's uncommitted bytes | 8,170 adds/s for 12 nodes, against 9,580. A real disk would widen that, as no two share a commit |
| A winner returns at once | As fast, but the longest wait was 344 ms, and threads had 35 to 269 successes |

## What the search found

Seed 109,540 starved an update on a link so narrow that a batch's writes went one at a time. They outlasted the turn, so the end of each batch lost, and its callers
went to the end of the next. Now a turn lasts while its holder's writes are arriving or committing, and a caller who has lost goes first. The same seed showed a node's own
resent write spoiling its turn, so the turn is asked for only once such writes have ended.

Seeds 109,703 and 112,703 were the checker's fault. After an accepted loss it forgot a version, and then met a write made from it, which had survived on the other disk.

## A turn that lapsed in the window

Seed 5141 starved three nodes for 27 s. Each had room for one write on its link, and wrote two blocks. A write that was given its turn went to the
end of the window's line, behind the write that waited for the other block's turn, and so its own turn lapsed. It now keeps the room that it has just left.

## A hung disk under a hot row

In seed 2572 an update took 5.001 s. It had waited 0.3 s for its turn when the primary's disk hung. With a slow clock the server took 2.8 s to give up, the fence
lasted 1.3 s, and the row's line took 0.6 s to drain. The mirror also waited 0.75 s before it took over, but that lies inside the fence, so hurrying it would gain
nothing. A disk is now given 2.25 s and not 2.5, at the price of a failover for a stall between the two. The longest wait in 12,000 seeds is then 4.84 s,
so the margin is still small.
