# 536: `restore plan` did not ask for a new backup

**How it showed.** After a restore every earlier backup is of another history, and nothing said so.

**Cause and fix.** The plan's next steps ended with the databases' restart. Its last line and the manual now say to make a new backup.

**Test.** `a_plan_writes_nothing_to_its_backup` also wants that line, and fails without it.

**Cost.** None.

Found by: a separate check of the operator's tools.
