# 3004: a mounted file system went on through a rollback

**Found by** the tests after 0.6.0, case connectors/mounted_file_system_outlives_a_rollback.py `rollback`. All ten files that ext4 synced afterwards were lost.

**Cause.** A rollback shut out only engines. A default gateway's handle worked again afterwards, under a kernel whose caches were of the undone history.

**Fix.** A default gateway attaches (3005), so the rollback is refused. A shared one's handle fails, it exits, and its note keeps the next gateway from taking the old client back: see [handles and histories](../handles-and-histories.md).

**Tests.** That case, and tests/setbacks for a shared gateway.

**Cost.** After a shared gateway has ended under a client, an operator must remove its note.
