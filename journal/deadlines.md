# Deadlines of single calls

## The problem

A node had one `timeout`, so deadlines rose along every queue, and only the first waiter of a block was ever looked at. Only the tick
looked, every 25 ms. A database has statements with limits of their own, some shorter than a tick.

## The interface

| option | against |
|---|---|
| a twin of each call, with a deadline | over 30 more calls in Rust, and ten in C |
| a field in the options of a write or a request | reads take none, and C's structs cannot grow without breaking programs |
| a deadline for the thread | wrong for tasks, and easy to leave set |
| **a handle that carries it** | making one counts up three shared references, so a hot loop should keep it |

A C queue is tied to one handle, so it also got `onecopy_queue_submit_within`.

The node's timeout counts from each operation's turn in a long batch, so that a batch of any size can end. A caller's own covers the whole
call: whoever names a time means the call.

## Meeting it

A heap of all deadlines would cost each miss a push and a pop. The tick already walks every waiter, so it notes those that fall within two
ticks, and so does a new call. Only these are kept in order. An entry whose call has ended is dropped when it comes to the front, so that
it wakes nobody.

The background thread is woken whenever the first of them moves forward. Callers that poll meet it themselves. Having each sleeper wake
at its own time would not have served futures, or a queue's descriptor.

## A write that runs out

Its request stays in flight, so the node's next write of the block cannot pass it, and a challenge is answered "not wanted". That needed no new
rule. What was new is that a waiter can leave from the middle of a block's queue, which must not change whom the request in flight covers.
The simulator gives a tenth of the calls a short deadline in a third of its seeds.

On a busy machine with frozen servers, blocking reads with timeouts of 0.2, 2 and 40 ms ended 13, 112 and 253 µs late at the median, and 440 at worst.
