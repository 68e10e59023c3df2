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
