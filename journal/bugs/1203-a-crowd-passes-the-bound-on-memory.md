# 1203: a crowd of nodes took a server past its bound on memory

**Found by** a load of 300 nodes with 64 calls in flight each. Under a limit set by the manual, all three servers were killed.

**How it showed.** A server of one lane peaked at 226 MiB, where the manual allowed 196.

**Cause.** Aligned buffers left the heap full of holes. And most limits were for one shard, one connection or one credential, so their sum grew with the crowd. The kernel's buffers had no limit worth the name.

**Fix.** [Each limit is now a lane's](../one-bound-on-memory.md), and aligned buffers have a pool. A start checks the lanes' part as well as `ram`.

**Tests.** tests/cases/load/memory_under_a_crowd.py, and tests/security/memory.rs, which also counts the sockets.

## When starved

The script allows 196 MiB. It took 226 before the fix, and 185 and 196 after it. An independent test then ran it with a search of the simulator on the cluster's only core, and it took 214 MiB.

**Cause.** Late answers make nodes probe through relays. Each tunnel had two buffers of 32 KiB from its start, and a server with memory to spare allows 2,048 tunnels.
With 12 busy loops on the cluster's core, a server's open files rose from 300 to 773 and its memory from 181 MiB to 210, and both fell again together. With 3 loops there was no such rise.

**Fix.** A tunnel has a buffer only while bytes wait in it.

| 12 busy loops, one run each | most open files seen | peak MiB | calls that timed out |
|---|--:|--:|--:|
| before | 773 | **232** | 119 |
| after | 843 | 184 | 354 |

**Test.** The script starves its servers with such loops when it is given `starved`. Calls may then time out, and the bound must hold.

**Left.** The plain form also demands that no call fails, and in a full run of the tests on a crowded host 51 of its nodes could not open the volume, at 178 MiB. That is [a crowd with no CPU to spare](../a-crowd-of-nodes.md#left), so it is listed under 310.
Its reading phase, run in turn on such a host, collapsed once in two runs before the loans and the turns, and in the one run with them. With its files in memory and calmer cores, the newer build read 383,000 blocks with no error.

In one full run of the tests at e0f0133f, the starved form failed: a server peaked at 199 MiB of 196, with no wrong answer. The same code had 188 in the run before.

## The 3 MiB

A sampling allocator followed the servers through six runs, on a host that withheld a third of its time. By mistake, 12 to 15 busy loops of earlier runs shared their core too. None passed 178 MiB, and a run without it had 184. So the overrun itself was not seen again.
The peak rose with the writes that got through, and these parts grew with them:

| what | at the peak | change |
|---|--:|---|
| the heap's holes: its size less the most that was in use | 6 to 13 MiB | Buffers of 256 KiB or more are mapped by themselves. In one pair of runs the holes fell from 11 to 13 MiB to 6 or 7, and the peak from 171 to 165, with 2.6 times the writes |
| each shard's queues, which kept the room of their largest burst | 1 to 3 MiB, by estimate | A tick frees what a queue does not use |
| the last arrivals of writes | 2 MiB | An entry has 32 bytes, not 40 |
| buffers of blocks | 4 to 10 MiB | A mirror's had no bound while a write waited for its block's holder. That is [4001](4001-a-mirror-kept-a-leases-writes.md) |

The last is the likeliest cause of the overrun. Starved nodes answer recalls late, and the excess is the write rate times that wait, so it shows on a fast host and not on a slow one.
We looked first at the tunnels and the receipts, which stayed near 1 MiB. `heaptrack` slowed the servers until the load collapsed, and showed nothing.
