# 1082: `TRUNCATE` and `VACUUM` failed on a full volume

- **Found by.** A test of 0.5.0's PostgreSQL.
- **How it showed.** Both said `the volume is full`, and gave nothing back.
- **Cause.** Each first makes a small fork, an empty index or a visibility map. No relation could use the reserve.
- **Fix.** A fork's first extent may come from the first half of the reserve.
- **Test.** `tests/cases/run 1082`, which is the script that found it.
- **Cost.** Many small relations can leave the WAL a thirty-second of the volume, where it had a sixteenth. If they or the WAL have used that half, the commands still fail.
