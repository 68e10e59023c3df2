# 4200: a shared gateway polled every lane of every server, and neither staged nor warmed

**Found by** a reading of what 0.7.0 changed in gateways, after `mixed::promises_hold_through_faults_of_lanes` had failed with slow calls at two of them. No release had it.

**How it showed.** A gateway with `--shared` sent `Attend` to every lane that leads a shard, ten times a second, for as long as it ran. So its cost grew with the cluster, no link of it ever rested,
and each counted as awaited by a call when dials took turns. It also left its hints to stage unsent, and declined every offer to warm.

**Cause.** A sharer says so by the state of a node that attaches. That asks all primaries while its lease is short, and a sharer has no lease. It also stages nothing until its attachment has started, which a sharer's never does.

**Fix.** Once every primary has answered, a sharer tells one at a time. That is enough, as a gateway that wants to attach asks them all, and each remembers a sharer for 3 s. Only a node that wants an attachment holds its hints back.

**Test.** `attachments::a_sharer_tells_one_primary_at_a_time_and_is_still_met` and `read_ahead::a_sharer_has_its_blocks_staged`, in the simulator. With eight servers it sent 760 messages in 10 s, and may now send 110.

**What failed.** It was not why that test failed. See [chaos on too few cores](../chaos-on-too-few-cores.md).

**Cost.** It caused [4220](4220-a-shared-gateway-was-overlooked.md).
