# 345: a second restore refused a disk that had not run since the first

**How it showed.** A plan was applied to a server whose host then stayed down. The next `restore plan` called its intact disk one of another history, with any flag.

**Cause.** Until it has run, a disk is [surveyed in its old history](144-restore-planned-twice.md), and the backup and the other disks were in the new one.

**Fix.** A survey lists the plans that were applied since the server last ran. If one of them began the backup's history, the disk counts as down since that moment.

**Test.** `a_disk_that_has_not_run_since_one_restore_takes_part_in_the_next`.

**Cost.** One more field in a survey.

Found by: a separate check of the operator's tools.

## A backup from before the first start

**How it showed.** That test failed in 1 run of 29, when `plan` asked for `--no-disk-is-a-copy`. A backup from before the coordinators' first start gives that message every time.

**Cause.** Two coordinators can let the servers join, and the test took the third's directory as its backup without waiting for it. That backup and the idle disk are as `apply` left them,
and the other disks ran in an epoch that neither knows. A copy of the cluster that was made after `apply`, and then started, leaves the same. So `plan` is right to ask, as it does for any disk
that missed a start which the backup also missed.

**Rejected.** Counting the plan's epoch as the start of every line. With no flag, it would let such a copy's blocks replace the original's.

**Fix.** The test waits until its backup has heard of the start.

**Test.** `a_backup_and_a_disk_that_both_missed_the_start_after_a_restore_cannot_rule_out_a_copy` always takes the early backup. The plan is refused, and with the flag it restores every block.

Found by: a separate check of the fix.
