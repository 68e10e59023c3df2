# 4001: one frozen node made every mirror keep a lease's worth of writes

**Found by** an independent test of the core, which read what bounds each of a server's lists.

**How it showed.** A node with 128 cached blocks froze, and another wrote them, while a third loaded another volume at 35,000 writes a second.
A server went from 19 MiB to 145, where its bound was 73. No answer was wrong.

**Cause.** A mirror keeps a write's bytes until the primary's disk is known to have them, so that it can mend its own copy if it takes over.
It went by `committed`, which is a prefix. One write that waits for a holder stops that prefix, while all later ones commit and are answered.

**Fix.** Once a shard's share of 512 writes have committed ahead of one that waits, the primary says how far its disk has sealed, and the mirror drops the bytes up to there. A disk seals in order, so any committed write shows that.

| option | why it lost |
|---|---|
| a field in each `Append` (0306036e) | Every write paid seven bytes for a rare case. With those, `two_servers_whose_links_are_equally_narrow…` had a healthy server thrown out in one of its 1,000 seeds. That was not traced, and other timings may bring it back |
| bound the log's length, and not only its open writes | One frozen node would then stop every writer of the shard for a lease |
| let the mirror keep only a shard's last 512 writes | It is sound, but 160 shards of those are 1 GiB |

**Test.** tests/cases/limits/a_frozen_node_takes_the_mirrors_past_their_memory.py. It needs over 5,000 writes a second to show the bug.

**Cost.** A short message now and then, while writes overtake one. Until the finalize the bug remains. The replaced versions still stay on both disks until the prefix moves.
