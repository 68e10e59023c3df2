# 2404: no round ended between clusters with many shards

**Found by** the review of 0.6.0, with `tests/cases/backups/replicate_fails_with_many_shards.py`.

**How it showed.** With 8,192 shards on each side, every round copied its blocks and then failed: its last order was over the limit of 64 KiB.

**Cause.** That order has a cut for each shard of both clusters. The cuts then stayed in the list of volumes, which every server and node gets at each change.

**Fix.** An administrator's request may have 324 KiB, which fits two of the largest clusters. The coordinators keep the cuts beside the list, and only `volume replicate` asks for them.

**Tests.** That script, and `the_list_of_volumes_has_none_of_a_replicas_cuts` in `rules/map/tests/rewrites.rs`.

**Cost.** A new kind of edit in the coordinators' log, and one more call in a round. A restore drops the cuts, but a round after a restore sent everything before too.
Cuts that 0.6.0 stored leave the list with that replica's next round.
