# A node that closes evicts its cache

A node's cache has the hottest blocks, and by the one-copy rule storage RAM has none of them. When it closed they were dropped, and its successor loaded each from flash.

It now evicts them first (82f4c64f), as ordinary evictions, so the servers need nothing new. It goes on serving recalls meanwhile. A frame whose link is full waits for a later pass,
since its bytes would be shed. It stops after 1 s, so that a service manager's stop is not held up.

**Limit.** A 25 Gbit/s link carries 3 GB in that time, which is a twentieth of the reference cache. The frames go in the order of their slots, as the pool has no cheap order from the hottest down.
An engine's buffers are its own, so it must evict them itself.

**Not built.** The node could send only addresses, 8 bytes each, for the servers to warm from. That would cover 64 GB in the same second. But it would let any node queue work on the disks
that outlasts it, and the warm list has no share for each credential.
