# 529: `restore plan` wrote to its backup

**How it showed.** A backup on a read-only mount was refused.

**Cause.** The plan opened the backup as a process opens its directory, only to check whose it was.

**Fix.** It reads the identity, and takes a shared lock, so a running coordinator's directory is still refused.

**Test.** `a_plan_writes_nothing_to_its_backup`.

**Cost.** None.

Found by: a separate check of the operator's tools.
