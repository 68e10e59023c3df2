# A node's lease lies inside its primary's

## The problem

After a takeover, the new primary may commit nothing while any node could still read a frame of the old
term. The first design had two independent leases: 1.25 s from mirror to primary, and 2 s from primary
to node. A primary can renew a node in the last instant of its own lease, so the fence is their sum,
3.25 s. With 750 ms to suspect, a hung disk (2.5 s to notice) and a coordinator election on top, the 5 s
promise did not hold on paper: 2.5 + 3.25 = 5.75 s.

## Options

| Option | Fence | Cost |
|---|--:|---|
| Independent leases, 1.25 s and 2 s | 3.25 s | misses 5 s with a hung disk |
| Independent leases, both 0.6 s | 1.2 s | a primary loses its lease before the 750 ms suspicion ends, so every late heartbeat stops reads |
| Nested: a node gets what is left of the primary's lease | 1.25 s | nodes renew about every 450 ms instead of 500 |

These were compared by arithmetic. Only the third was built.

## What nesting forced

When a *mirror* freezes, the primary's lease runs down for 750 ms before it drops that mirror, and its
nodes' leases shrink with it. Under the first design's rule, that a lapsed lease ends the session, a
slow coordinator would then hide every frame of a healthy primary. So a lapse only suspends frames, and
a renewal of the same session restores them. That is safe because the primary never renews a session
whose grants it has freed, and any recall is ahead of the renewal on the same stream.

It opened one hole, found while writing the node: a node that leaves a lapsed session may still have a
grant for that session on its way. Taking it for a new session would give a frame that the primary has
just freed. The node remembers the session that it last ended and voids its grants.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- A holder counts a lease from when it asked, and the giver from when it answered. The clock is monotonic, counts suspended time, and may run at 0.9 to 1.1 times the true rate. So a primary uses 13/16 of its leases. A node gets all that is left of them, and the primary waits 16/13 as long for it. A jump of the wall clock ends the leases that a process holds, since its machine may have been paused. It never ends one that the process gave.
- Rule 10: In a cluster of over 256 lanes, a node's link **rests** after 3 s with no request and no hit. The node says so and lets its leases lapse, and the primary keeps those sessions until one is in a caller's way. The next call renews them, and waits one round trip if it wants such a frame. An engine's links never rest.
- Rule 11: A heartbeat and its answer list only what has changed on their link. Each lease is asked for and given again until the mirror withdraws it or the link ends. The other is from a majority of one set of coordinators, and takes no leader. At each heartbeat a server asks them all, in one message for all its shards. A coordinator gives it only if it votes, is of the server's epoch, has the shard on that server, and holds no entry that ends the term or the set, committed or not. A primary's partner holds that lease too, and passes on what is left of it, within one epoch. So a primary that is cut from the coordinators alone serves on.
