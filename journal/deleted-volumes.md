# Names and deleted volumes

## The problem

A node that could not reach the coordinators opened a name from its own map. Cut from them alone, it opened a volume that had been
deleted and imported again, and its hits gave the old bytes. The servers knew, and went on renewing its leases.

## Opening

| option | against |
|---|---|
| Always need the coordinators | a new SQLite connection fails whenever they are down, though the cluster serves |
| Ask any one server | it may be cut off together with the node |
| Ask each shard's primary, or else its mirror | a mirror takes copies of a volume that it has not heard of |
| **Ask every primary** | fails while a primary and the coordinators are down together |

A primary serves no request from a newer list of volumes than its own. So if the new volume has any bytes, some primary knows of it.
The case given up is small: without coordinators, a dead server's shards cannot fail over anyway.

## Open handles

Recalling every grant of the volume needs a scan of each directory, and ending the sessions hides other volumes' frames too. But
a frame lives only by renewals, and those already reach a server that knows. So a renewal carries the node's revision, as a request
did, and a server that has seen a deletion since sends its list first. The same exchange is the question that opening asks.

The list goes once to each connection, and only after a deletion, since attachments change the revision far more often.

The sweep that frees the frames takes up to 0.4 s, so each handle also has a flag, which is raised before the next message is read.

`volume delete` waits for every primary to show the new revision, and then for one lease if any node is connected. A primary that
answers and stays behind makes it fail, since nobody else could tell the operator that the volume is still served.
