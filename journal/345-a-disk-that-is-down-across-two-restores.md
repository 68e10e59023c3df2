# 345: a second restore refused a disk that had not run since the first

**How it showed.** A plan was applied to a server whose host then stayed down. The next `restore plan` called its intact disk one of another history, with any flag.

**Cause.** Until it has run, a disk is [surveyed in its old history](144-restore-planned-twice.md), and the backup and the other disks were in the new one.

**Fix.** A survey lists the plans that were applied since the server last ran. If one of them began the backup's history, the disk counts as down since that moment.

**Test.** `a_disk_that_has_not_run_since_one_restore_takes_part_in_the_next`.

**Cost.** One more field in a survey.

Found by: a tester of the operator's tools.
