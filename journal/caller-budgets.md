# What one credential can make a process hold

A read-only credential could send all but one byte of a 1 MiB frame on each of 4,096 connections. The same kind had three
more cases: replies that are never read, the places for connections, and all of these at a coordinator. The difficulty is
that a few hundred honest nodes share one credential, and look much the same when a server's link is congested.

## Memory

| option | why not |
|---|---|
| A smaller limit for each connection | One node needs megabytes of replies, and 4,096 times that is no bound. |
| Close connections at a fixed total | 250 nodes that fall behind hold 64 MiB at the ordinary pause of 256 KiB, before any reply from flash. |
| Stop reading at a fixed total | Unfinished frames then never finish, and the credential's honest nodes starve behind them. |
| Smaller turns past one total, and closing past a second | chosen |

The second total leaves room for the first and for a reply to every read that can wait for flash. Buffers count by
capacity, since a link with one byte left may have borrowed a spare of 1 MiB. They are shrunk before anyone is closed.
The count is kept as buffers change. A scan at each check, four times a second, would be hundreds of megabytes late on
loopback.

The kernel kept up to 4 MiB more for each caller that did not read. A fixed `SO_SNDBUF` would also cap the bytes in flight
on a long link, so we set `TCP_NOTSENT_LOWAT`.

| one read-only credential, debug build | the process grew by, 0.2.0 | now |
|---|--:|--:|
| 400 unfinished frames of 1 MiB and 3,500 of 64 KiB | 642 MiB | 167 MiB, with the connections themselves |
| 1,000 connections that each ask for 2,000 blocks and read none | 229 MiB | 60 MiB |
| 8,190 unfinished frames of 64 KiB at a coordinator | not measured | 30 MiB |

Twenty-four nodes on one credential, at depth 256 and encrypted, had no error and no closed connection, on loopback
(93,000 reads a second) and through 400 Mbit/s (5,200).

A stall is timed by counting checks, not by the clock, so a server that was frozen does not blame its callers. A frame's
time runs from its first byte, or one byte a second would keep it for ever.

## Places

A fixed share for each credential would waste most places in the usual cluster, which has one. So anyone takes what is
free, and at the limit the largest holder gives up its newest connection, if it keeps at least as many as the newcomer.
Without that condition two holders would displace each other for ever.

## With several lanes

3,900 unfinished frames grew a server by 152 to 174 MiB under a budget of 128, and once by 219. Two things could add to the
budget, and we did not measure them apart. A lane under its share goes on growing until a larger one runs and cuts back. And each
thread has its own heap, which keeps what that thread has freed.

| option | why, or why not |
|---|---|
| a lower budget | Nodes that fall behind need 96 MiB for their replies. |
| a fixed threshold for `mmap` | It would also change what large outboxes cost under load. Not tried. |
| 32 MiB for unfinished frames of over 16 KiB | Chosen. A node sends such a frame only for a tool, so the lane that passes the limit can close that link without asking the others. |
| `malloc_trim` once a lane has freed 8 MiB of a throttled holder's | Chosen too, as it covers replies. An unthrottled holder never causes it. |

The same frames now grow it by about 60 MiB, on two busy cores too, and unread replies by about 42.
