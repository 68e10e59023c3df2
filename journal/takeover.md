# Takeover and hand-over with no unknown outcome

## The problem

A proposal to the coordinators may commit at any later time, or never. In the first design a mirror
stopped acknowledging and leasing *before* it proposed to take over. If its proposal was then lost, it
had stopped a healthy primary, and had to withdraw by committing an unchanged map. With the coordinators
down it could not, so it had to ask whether they were up first. Hand-over had the same shape, with the
primary as the one left waiting.

## The choice

The mirror goes on acknowledging and leasing until it *sees* the entry that makes it primary. Nothing
needs withdrawing:

- Every write that the old primary commits meanwhile is on the mirror's disk, since it acknowledged it.
- Every lease that it gave meanwhile moves its own fence, which counts from the last one.

So a takeover that commits late, or wrongly, costs a resync and nothing else. A coordinator outage
cannot stop a pair whose link has come back.

Hand-over became a takeover by consent. The primary ends its sessions, drains, and says `Yielded`, which
clears the mirror's fence. The mirror proposes itself. If nothing happens in 500 ms, the primary asks for
a lease again, and giving that lease restores the fence.

One proposal still has an outcome to guard: adding a mirror. From the moment the newcomer's disk is
complete, the primary acts as if it were in the map, until the revision moves.

## What it costs

A mirror that is about to win keeps extending the fence that it will have to wait out. That matters only
when the primary is alive and beating, as when nodes cannot reach it, and is one lease at most.

## Turning away instead of parking

A request that arrives during a fence or without a lease was first going to be parked at the server.
Parked requests need a bound, a timeout, and care at every change of role. Instead the server answers
`Busy` and remembers only the connection. When things change it sends `Resume`, and the node retries at
once. The node's 25 ms tick is the fallback. A damaged block's readers are handled the same way, so no
lost link can leave one waiting.

## The fast fence needs a roster

Writes can commit before the timed fence if no node can read the old term. The mirror must then know
every node that the old primary could answer. The primary sends that roster with its heartbeat, only when
it changed, and answers a new node only once a lease has come back for a roster that lists it. That adds
one round trip between partners to a node's first request to a server. A node leaves the roster only when
it is disconnected and has no session, so the latest roster is always enough.

## A disk that crawls

A hung disk was first defined as one that finishes nothing for 2.5 s. On separate machines, a disk capped at
10 operations a second always finished something in time, and writes waited 8.9 s. The obvious fix, to go by the
age of the oldest work, would make every server leave at once under a general overload. So a server only *says*
that it is behind, and a partner acts on that if its own disk is four times as prompt. The slow server then gets no
resync for 5 s, because writes wait for a newcomer too. In the simulator, the first call to wait too long
took 5.3 s before the change, and none does after it.
