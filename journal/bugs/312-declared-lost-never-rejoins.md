# A server that was declared lost while frozen never rejoined

Server 0 led its shards alone, and was frozen. `declare-lost 0` said that they wait until its disk returns. It woke and served
them, but a minute later all 24 still had one copy, and `ok-to-stop` refused the restart that would have cured that.

The order put the server's incarnation on a list, and the map refused every in-sync set that named one from the list. The list
protects nothing. A late proposal fails its compare-and-swap, and a process that wakes is in the same state as one that missed a
failover: it steps down, and is resynced before it counts.

So the order no longer lists anybody. A stored `map.log` may hold the old order and then a proposal that it refused, and must replay
to the same map. The old variant therefore keeps its place and its rule, as `DeclareLostAndBar`, and the command sends a new one.

Making the process exit was the other choice. It would stop the last copy of its shards until somebody starts it again.

`a_frozen_server_that_was_declared_lost_rejoins_when_it_wakes` shows it, alone and in a pair, with and without giving writes up.
The cost is one more kind of entry in `map.log`, which an earlier release cannot read.

## Tried against it

The first case now ends with two copies of all 24 shards. The old variant was read against the earlier rule, and lists the same incarnations. Nothing broke.

Found by: the review of 317d1f6.
