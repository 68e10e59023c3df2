# One owner for the witness

## The problem

Only `Positions::take` was shared. Whose epoch counts, who is awaited, what is unflushed and when a flush is due were written twice: in the coordinator, among its locks, and in the simulator's `givers.rs`.
The two had drifted apart. The simulator took the notes of a server that was awaited, gave each note a flush of its own, and never flushed what a request for a lease had brought.
[1204](bugs/1204-late-notes-multiplied.md) needed that flush, so it too had to be written twice.

## The design

`rules/map/src/witness` now has both halves of a coordinator's answer, with no I/O.

- **`View` gives the lease.** It is the applied map, and what the rest of the log may do. It needs no position and no disk.
- **`Witness` keeps the positions:** those that it knows, those that wait for a flush, and those that are flushed. A taken note becomes a promise only through it, so no caller can forget to limit that to the disk.

Its invariants are asserted in release builds too. The coordinator adds a lock, the file and the log's entries, and the simulator adds a disk and delays.

| option | verdict |
|---|---|
| Move only the flush's bookkeeping | The tests of epoch and fence would have stayed twice. |
| Let the witness hold the answers that wait | The coordinator's lanes flush on their own threads, and keep their answers on the stack. It would have cost them a queue. |
| Move recovery too | It is a dialogue between coordinators, which their own simulator runs. The main one still recovers in one step. |
| **A view and a witness** | Chosen. Memory and disk had a lock each, and now share one, which no flush holds. |

One test noticed the real flushes: behind one of 3 s, a write now waits for two. A cure of a slow disk therefore also ends the flush under way.

Seed 85 noticed the real fence: the model never ended the wait for a server in whose name a clone ran, as real coordinators do.

It did not shorten the product. That grew by 72 lines, mostly the comments and imports of two public types.

## A limit on packets

The simulator's links had a limit on bytes, and its coordinators none, so it had missed 1204. `LimitPackets` gives any machine's card a time for each packet. Each coordinator has one queue for both ways.
No queue drops anything, and only messages count: there are no acknowledgements, keepalives or elections. So it shows the queue that grows without end, and not the deposed leaders.

`full_links_at_the_coordinators_slow_writes_down_and_fail_no_call` has 12 servers, and 18 packets a second for each. Its longest call takes 0.6 to 1.2 s. Without `QueueHoldsNotes` the queue outgrows the lease, and calls stop.
