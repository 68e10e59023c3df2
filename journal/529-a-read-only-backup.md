# 529, 536: `restore plan` wrote to its backup, and did not ask for a new one

**How it showed.** A backup on a read-only mount was refused (529). After a restore every earlier backup is of another history, and nothing said so (536).

**Cause.** The plan opened the backup as a process opens its directory, only to check whose it was.

**Fix.** It reads the identity, and takes a shared lock, so a running coordinator's directory is still refused. Its last line and the manual say to make a new backup.

**Test.** `a_plan_writes_nothing_to_its_backup`.

**Cost.** None.

Found by: a tester of the operator's tools.
