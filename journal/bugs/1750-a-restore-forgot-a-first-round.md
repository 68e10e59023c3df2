# 1750: after a restore, a round overwrote a promoted volume that the backup had in its first round

**Found by** staging the limit of [1644](1644-a-restore-forgot-a-promotion.md). No release has replicas or rollbacks.

**How it showed.** The coordinators were backed up during a replica's first round. It was later promoted, grown and written, and the restore had no `map.known`. The old source's next round exited 0, and cut the volume back to the source.
A backup from within a rollback had the same end. The volume came back closed, and the only command that opened it set it back again.

**Cause.** 1644's guard goes by the replica's moment, and a new replica has none. Nor has one that was turned round, until its first round ends: its moment is the `diverged-…` snapshot, to which the advised `promote --salvage` would have gone back. That form was staged once, with the fix.

**Fix.** If a server is `uninformed`, a restore treats these as it does an import. The volume opens as `recovered-ID`, with its snapshots and without its pairing, and the plan lists it.

| option | why it lost |
|---|---|
| Demand `--full` of a first round after any restore | A replica with no moment can be neither promoted nor exported, so the writes would be kept and out of reach. |
| Keep the map's mark in the pairing from its start | It changes a stored format, and does nothing for a rollback. |

**Cost.** If the tool had truly not finished, the volume is of no single moment, and has another name. Its rollback can be run again under that name.

**Tests.** `nor_does_it_after_a_backup_from_within_the_first_round` and `nor_must_a_rollback_that_may_have_finished_be_run_again`, in `tests/history`. Both fail without the fix.
