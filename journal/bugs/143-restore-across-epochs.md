# 143: a restore refused an intact last copy that had missed a cold start

**How it showed.** The only current disk of some shards was down while the coordinators restarted. The plan took it for a staging copy's, and
the advice to leave it out lost 816 of 2,048 blocks.

**Cause.** Nothing showed that one epoch had come of another.

**Fix.** `map.known` lists a server's first mark in each epoch. A disk is taken if servers went on from its epoch to the last one, and entered the
next past its mark and its volumes. So is one whose shards and volumes the last epoch still has as it left them. Other epochs that branch off are still refused.

The original's disk beside a copy's passes that check too, if the original has not restarted. What tells them apart is that the copy's disk
has a later term of a shard in which the original took itself to be in sync. A server that died before a cold start looks the same, so that is named as a
risk and not refused. `--no-disk-is-a-copy` is the operator's word for all that the disks cannot show, such as those of earlier releases.

**Tests.** `the_only_current_disk_is_used_though_it_missed_a_cold_start` and `a_plan_names_a_copys_disk_that_would_replace_one_of_the_epoch_before`.

**Cost.** One more flag.

**Tried against it.** The first case was run again on real processes, and held.

Found by: the review of 317d1f6.
