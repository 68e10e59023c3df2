# 922: an engine's `claim` starved behind other nodes

**Found by** a review of a2ec272c, with `claim_starves_behind_writes.py`.

**How it showed.** With shared access and no fault, a claim failed at its timeout while eight threads of another node wrote the block.

**Cause.** The primary turned a claim away unless the block had no holder and no pending write at that very moment, and kept no place for it.

**Fix.** A shared claim waits for the first holder that it meets. If it meets a write or a second holder, it is answered with no grant, as a `take` would be.
An attached engine has no rivals, and waits as before.

| option | why it lost |
|---|---|
| never wait for a holder | a claim of a block that another node merely holds would get no grant |
| answer it later, from a place in line | each way in which a grant ends would have to answer it, and an attachment would have to wait for it |
| the node reads the block instead | a claim of a lost block would fail |

**Tests.** `a_shared_claim_does_not_starve_behind_another_nodes_calls` in the simulator, and the script.

**Cost.** A shard remembers up to 4,096 waiting claims, each for a lease after it last asked.
