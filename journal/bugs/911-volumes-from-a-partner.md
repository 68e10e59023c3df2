# 911: a server that was cut from the coordinators served no new volume

**Found by** a review of 0.4.0, case failover/new_blocks_fail_on_a_server_cut_from_coordinators.py.

**How it showed.** Calls to a new volume or to added blocks timed out on that server's shards, and no engine could attach.

**Cause.** Its partners gave it entries and leases, but it heard of volumes only from the coordinators.

**Fix.** While it misses the coordinators, its heartbeats give the revision of its volumes. A partner in the same epoch that has a later one sends the list.
The process stores that with the partner's mark before any lane acts on it, as it would the coordinators' own, since `restore` goes by that record.

Handing its shards over instead was not built. It would cost the nodes their frames, and the server may have a shard's only copy.

**Tests.** That case, and `an_engine_attaches_and_writes_though_a_server_is_cut_from_the_coordinators`.

**Cost.** A byte in each heartbeat, and a kind of message, in version 6. Such a server believes its partner about the volumes, as one at the end of a resync already did.
