# 1271: idle nodes narrowed a far writer's window

It was the price of [the bound on memory](../one-bound-on-memory.md). No release had it.

**Found by** trying that bound on a long link.

**How it showed.** Two servers have one lane each, and 140 nodes that read four blocks a second. A far node keeps 512 writes in flight. These are single runs of debug builds.

| round trip | build | writes a second | longest write |
|--:|---|--:|--:|
| 50 ms | before the bound | 2,124 | 0.8 s |
| 50 ms | with it | **77** | 6.9 s |
| 200 ms | with it | **21** | 25 s |

**Cause.** A lane's sockets shared 8 MiB in equal parts, whether they used them or not. From 129 connections on, a part is 32 KiB, and the kernel offers about half of that as the window. So two blocks arrived in a round trip.

**Fix.** The equal parts stay, and a lane lends 2 MiB more. Four times a second, a socket that has received much asks for eight times its bytes in flight, which are its rate times its shortest round trip.
A window that limits its sender so grows fourfold at each look. Small wants are met whole, and the large ones share the rest.

- Room that unread bytes fill is not lent again. Otherwise nodes could take the loan in turn, and each leave it full.
- A quiet socket keeps its loan until another needs it, as TCP cannot take back a window that it has offered.
- `SO_RCVBUF` stops at 416 KiB on a usual host. So the buffer is unlocked, widened by a low-water mark, and locked again, which needs Linux 5.14.

| the script's far node, with 128 writes in flight, in debug builds on a busy host | alone | beside 130 idle nodes |
|---|--:|--:|
| before | 1,775 | **80** |
| with 4 MiB to lend, two runs | 1,802, 1,822 | 1,313, 1,114 |
| with 2 MiB | 1,937 | **1,320** |

Those are means over 4 s, which include the growth. With 4 MiB, 320 nodes that had filled the loan and stopped reading took a lane to 79.4 MiB of the 80.2 allowed. That left too little slack, so it is 2 MiB.
With 1,000 encrypted nodes it was 154 MiB of 208, and an idle node still costs 9 KiB.

| what lost, on reading | why |
|---|---|
| Deal by the bytes that each has lately received | 300 near nodes that write 50 blocks a second would take the loan from a far one, and need none of it. |
| Keep a few wide places for the farthest connections | It helps a few nodes, and not a far site. |
| Widen all sockets by the memory that the server has to spare | The manual's bound would no longer be one figure. |
| Leave it to the kernel's own tuning | That starts at 128 KiB, knows no total, and never shrinks. |

**Cost.** A socket that receives a quarter of its part in 250 ms costs four more system calls a second. A far writer needs about a second to reach its rate beside a crowd.

**Tests.** `far_writer_beside_idle_nodes.py`, those of `links::windows`, and the last stage of `security::memory`, in which two nodes fill the loan and stop reading.
