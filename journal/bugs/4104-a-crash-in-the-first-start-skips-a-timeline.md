# 4104: A crash in the first start skips a timeline, which the next rollback uses again

- **Found by.** An independent test.
- **How it showed.** With no `restore_command`, two rollbacks both began timeline 3, and the archive stopped.
- **Cause.** The second start passes the history that the killed one wrote. A rollback takes the record of that away.
- **Fix.** None yet, and none was tried. The start could choose its own unfinished timeline again, but the volume may have WAL of that, and the log has never had to begin one timeline twice.
- **Test.** `tests/cases/run 4104`.
