# Where a call waits

## The problem

`max_in_flight` was a fair semaphore. It handed each freed permit to the oldest future, whether or not anybody polled it.

- Poll write A once, while the node is full. Await write B of the same block, and then A. The block held A, which had started first.
- `buffered(4096)` with an awaited write in the loop's body hung for good: every permit sat in a future that the stream was
  not polling, and that wait had no deadline.

Operations past a volume's known end waited in a second place, and a `Queue` passed both.

## Options

| option | against |
|---|---|
| Keep a place in line for the future, and take its bytes when it is next polled | B then waits for a future that waits for B |
| Fail a call that a later one would pass | safe, but a new error for a correct program |
| Borrow the future's bytes | unsound, since a future can be forgotten |
| **The node owns the operation from its first poll** | a copy of each write that has to wait |

The queue is a map from arrival number to operation, with an index by block. Arrival order is deadline order, so expiry looks only
at the front. A cursor skips the operations that wait for a size, and those behind them on their block. An operation that finds
room and no predecessor never enters it, so a miss allocates no more than before.

## Long calls

A batch that was polled once has started too, all of it. Queueing all of it at once would have starved other callers, and timed its
own tail out on a healthy cluster. So the node keeps what exceeds `max_in_flight` aside, and gives it one place in the queue, which
brings in the next share when its turn comes. A later call on one of its blocks brings that block's operations forward. A range of
discards is the same with no list, so `discard_range(0..1 << 36)` takes no memory.

A blocking batch needs none of this, since its caller cannot start a later call. It keeps its excess, and copies nothing.

## Memory

Dropping a future must take no lock, as it may happen in a forked child. It sets a flag, and the queue forgets flagged entries
each time that it has doubled. So it holds at most twice what living callers wait for, and an async batch costs as much as
its distinct buffers.

## Smaller things

- Under lasting overload, a queue with deadlines starts every write just before it expires, and each ends as "outcome unknown".
  A write with less than an eighth of its time left is therefore failed unsent.
- Reads that a caller leaves for the lock's holder could be passed by its next write. Whoever takes the lock now submits them first.
- A hit could still pass a waiting write, so queueing one evicts its block. That leaves a moment, when an earlier request's reply
  installs the block again. Closing it would cost every hit a look at a shared table, so the manual states the exception.
- Tokio's `consume_budget` would make async hits yield, but hangs another executor that runs inside a Tokio task. The library counts
  for itself, and no longer depends on Tokio.
