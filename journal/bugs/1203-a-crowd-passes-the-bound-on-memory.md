# 1203: a crowd of nodes took a server past its bound on memory

**Found by** a load of 300 nodes with 64 calls in flight each. Under a limit set by the manual, all three servers were killed.

**How it showed.** A server of one lane peaked at 226 MiB, where the manual allowed 196.

**Cause.** Aligned buffers left the heap full of holes. And most limits were for one shard, one connection or one credential, so their sum grew with the crowd. The kernel's buffers had no limit worth the name.

**Fix.** [Each limit is now a lane's](../one-bound-on-memory.md), and aligned buffers have a pool. A start checks the lanes' part as well as `ram`.

**Tests.** tests/cases/load/memory_under_a_crowd.py, and tests/security/memory.rs, which also counts the sockets.

## Still open when starved

The script allows 196 MiB. It took 226 before the fix, and 185 and 196 after it, and held in a full run of the tests. An independent test then ran it with a search of the simulator on the cluster's only core.
Two runs passed its limit of 130 s, and a third took 214 MiB, with 4,754 calls that timed out. The cause of those 18 MiB was not found, so the script is listed as open. The tests of `security::memory` must hold.
