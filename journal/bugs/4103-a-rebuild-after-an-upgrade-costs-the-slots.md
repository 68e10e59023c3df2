# 4103: A `rebuild` after the upgrade cost the logical slots of a volume that was ever rolled back

- **Found by.** An independent test.
- **How it showed.** An instance that had run since its rollback under 0.6.0 came up with an invalid slot.
- **Cause.** That release's skeleton has no count of rollbacks, so any past one counted as new. So did a detached volume on which 0.5.0 ran last, as its skeleton names no volume.
- **Fix.** Where the volume cannot tell, and the instance has a logical slot or a subscription, `rebuild` refuses until it gets `--gone-back yes` or `no`. One start in the old directory settles it too.
  A refused `rebuild` now leaves a detached volume detached. Its attachment would have made the next try take an import of 0.5.0 for the original.
- **What lost.** Taking an attachment, or a head that is newer than the marks, for a later run. A `rebuild` that is killed or meets full disks leaves both after a rollback, and that mistake would make a subscriber skip commits unseen.
  Comparing the head with the snapshots' fails once the rollback's goal is deleted. The map of version 7 has neither that goal nor the time of the rollback.
- **Test.** `a_rollback_from_before_the_last_run_of_0_6_0_costs_no_slot` and `a_rollback_to_a_snapshot_of_0_6_0_leaves_no_slot_valid`. The first case, `pg_rebuild_after_an_upgrade_costs_the_slots.py`, needs 0.6.0's PostgreSQL in `OLD_PG_PREFIX`.
- **Cost.** Such a `rebuild` needs a flag, also after a rollback to a snapshot from before the upgrade. An instance's first subscription shows only after a checkpoint. If it crashed before one, that is turned off unasked, with a warning.
