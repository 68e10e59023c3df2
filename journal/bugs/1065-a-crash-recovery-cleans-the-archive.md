# 1065: A primary's crash recovery emptied its archive

- **Found by.** Reading the code after 0.4.0's fixes. The case then staged it.
- **How it showed.** A primary had an `archive_cleanup_command`, as a former standby does. After a crash, its archive had lost all WAL before the restartpoint.
- **Cause.** [1033's fix](1033-a-move-in-crash-recovery.md) makes a restartpoint in crash recovery, and every restartpoint ran that command.
- **Fix.** It runs only in archive recovery.
- **Test.** `tests/cases/run 1065`, which fails without the fix.
- **Cost.** None.
