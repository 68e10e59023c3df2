# `restore` dropped an acknowledged write and named no risk

**Found by** a check of restores after 0.4.0: case loss/restore_drops_a_saved_write_unnamed.py.

**Shown by** killing everything just after a write, spoiling its block on both disks and losing the coordinators. The plan was empty, and the block had its old bytes.

**Cause.** Both disks took the unsealed commit for torn, and the survey did not say so.

**Fix.** With [805](805-a-pair-waits-for-the-seal-again.md), the commit is sealed. Its other writes survive, and the spoiled block fails its reads.
For disks that 0.4.0 left, a survey has carried what a start left out since 3899fcad, and the plan names that shard.

**Tests.** `a_last_write_that_both_disks_have_spoiled_is_not_dropped_in_silence` and `a_dropped_commit_is_a_risk_unless_a_whole_partner_has_it_or_never_had_it`.

**Cost.** A plan also names a commit that one power cut tore on both disks, though nobody was told of it.
