# 1271: idle nodes narrow a far writer's window

It is open. It is the price of [the bound on memory](../one-bound-on-memory.md), and 0.5.0 does not have it.

**Found by** trying that bound on a long link.

**How it shows.** Two servers have one lane each, and 140 nodes that read four blocks a second. A far node keeps 512 writes in flight. These are single runs of debug builds.

| round trip | build | writes a second | longest write |
|--:|---|--:|--:|
| 50 ms | before the bound | 2,124 | 0.8 s |
| 50 ms | with it | **77** | 6.9 s |
| 200 ms | with it | **21** | 25 s |

No call failed, but a longer queue would have timed out. Reads are not slowed.

**Cause.** A lane's sockets share 8 MiB in equal parts, whether they use them or not. From 129 connections on, a part is 32 KiB, and the kernel offers about half of that as the window. So two blocks arrive in a round trip.

## Ways out, none tried

| option | doubt |
|---|---|
| Deal the room by what each connection has lately received | TCP cannot take back a window that it has offered. A node that has paused would send into a buffer that has shrunk, and lose packets at the start of each burst. |
| Keep a few wide places for the farthest connections | It helps a few nodes, and not a far site. |
| Widen all sockets by the memory that the server has to spare | The manual's bound would no longer be one figure. |

**Test.** `far_writer_beside_idle_nodes.py`, which is expected to fail.
