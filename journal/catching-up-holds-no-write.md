# Writes do not wait for a server that is only catching up

**The problem.** Every commit waited for a newcomer's disk and link, though a newcomer protects nothing until it is in the map.

**The change** (40babdfa). Commits skip it until it has every copy. Then they wait, and the resync ends once it has flushed every write ordered before.
Without that guard, `NewcomerCatchesUpFirst`, the simulator loses a saved write. It also covers `CompleteHasNoGap`, which is gone.
The log forgets committed writes, so a newcomer that asks for one again starts over.

**How far it may trail** took four tries, as credit counts only writes that have not committed.

| limit | result in the simulator |
|---|---|
| 512 writes | Over 500 KB/s a newcomer never joined under load. |
| That, and no write at all while heartbeats queue | With eight partners copying over 2 MB/s, a call ran out of time. |
| 512, or 8 while heartbeats queue | A first burst filled a link of 60 KB/s before any heartbeat could show it, and the cluster was not whole 30 s after the link was mended. |
| 16 for each copy of the link's window, so 32 at first; 8 while heartbeats queue (836aed48) | All pass. |

**The price.** A newcomer that cannot keep up still slows the writers. Giving it up instead would let steady writes keep a shard on one copy for ever.
