# 2409, 3303 and 3304: a resync sent every volume for each shard

**Found by** independent tests of replicas (2409) and of overload (3303, 3304) in 0.6.0.

**How it showed.** With 24 replicas between clusters of 4,096 shards, or with 4,000 volumes, a restarted server never came back in sync. With fewer shards it did, and its partner passed the bound on memory.

**Cause.** Two products. Each shard's `SyncEnd` carried all of `Volumes`, which overflowed the link's outbox. And each replica's line in `Volumes` has a version for each shard of both clusters, so one list overflowed a frame.

**Fix.** A link carries each revision once, in its first `SyncEnd`, and each further resync ends with `SyncEndAt`, which names the revision. The newcomer adopts the list only at such an end, so it trusts no sender that it did not trust before.
It completes only if it then has that revision. And a lane drops the replicas' bases from every list that it adopts, so it sends them to no partner and no node.

| option | why it lost |
|---|---|
| Name the revision, and let the newcomer wait for the coordinators' list | A resync would need the coordinators at its end, and a new waiting state |
| Send the old message with an empty list from the second shard on | The first may be dropped for an old term, and the rest would then end without any list |
| Adopt the list as it arrives | It may be from a copy of the cluster. Only a resync's term shows that it is not |

**Tests.** backups/replicas_keep_a_restarted_server_from_resyncing.py and limits/resync_sends_every_volume_for_each_shard.py. The simulator runs the new messages in version 8, and the old one in its upgrades.

**Cost.** Two new messages. Until the finalize each shard still gets the whole list, though without the bases.
A server that is cut from the coordinators stores its partner's list without bases. If a restore goes by that list, each replica's next round is a full one.

**Measured,** once each on the debug build, on a crowded machine.

| case | result |
|---|---|
| 1,024 shards, 4,000 volumes | Settled in 4.8 s. Memory rose from 45 to 50 MiB |
| 4,096 shards, 10 replicas | Settled in 2 s |
| 4,096 shards, 24 replicas; 256 shards, 360 replicas | The scripts ran out of time, so these are unmeasured |
| 4,096 shards in one lane, 4,000 volumes (twice) | **Not settled after 60 s.** Memory rose to 95 and to 176 MiB |
| The same with no volumes, before this fix | Not settled after 60 s either. After the fix, the script ran out of time |

So 3303's case still failed there, by a cause that needs no volumes. `perf` showed the lone primary's lane busy with each shard's leases and ticks.

**Later,** with cheaper ticks, it settled in 3.3 s. With no volumes it once took 12 s and a third more changes of members than it needs. All its resyncs began at once, which [3302](3302-resyncs-began-all-at-once.md) has ended.
After that each case ran once, on three cores beside other work.

| case | settled after |
|---|--:|
| 4,096 shards in one lane, 4,000 volumes | 6.0 s, with no needless change. Memory rose from 65 to 76 MiB |
| 1,024 shards, 4,000 volumes | 1.1 s. Memory rose from 41 to 46 MiB |
| 4,096 shards, 24 replicas | 2 s |
| 4,096 shards, 10 replicas | 1 s |
| 256 shards, 360 replicas | 1 s |

`processes/cluster/tests/message_sizes.rs` encodes the messages that grow with shards, volumes, snapshots, replicas or writers at the documented limits. All fit.

**What is left,** by arithmetic. A heartbeat lists every unsettled shard of its link, and the test allows 4,096, as `init` and `drain` do for two servers. The replacement of absent servers heeds no such limit, and a frame holds 7,000 to 15,000.
It would take a cluster of the largest size that has shrunk to two servers of one lane each. A lane also still ticks every shard while one of its partners is away.

**What lost.** The list first went ahead in a message of its own (ed6b61e7). One message is simpler, and the extra one drew from the simulator's dice at each start, so every scenario got other timings.
Seven of the 500 that ran then failed. They pass again, unchanged, but they pass by their timings:

| scenario | with other timings |
|---|---|
| two of `attachments`, on an engine that closes | A reset overtook its goodbye, which the model allows. So it was waited for as if killed |
| `a_server_that_never_knew_a_deleted_clone…` | A settle overtook the write that it was to find |
| `nor_does_one_that_is_interrupted_at_any_step…` | A reset put the mirror out after the scenario had found the cluster healthy, and it then crashed the primary |
| `a_resync_that_cannot_read_a_block_spares…` | Without its guard it never reached its end, where it expects a violation. Not traced |
| `a_write_that_took_the_place_of_a_resyncs_copy…` | A write waited 8.2 s while half of all messages to the coordinators were lost. Not traced further |
| `a_pause_costs_the_callers_of_a_slow_host…` | An update waited 3.18 s, where it allows 3. Not traced |
