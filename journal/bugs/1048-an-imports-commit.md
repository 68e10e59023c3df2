# 1048: the shell's `.import` lost its rows and exited 0

**Found by** a test of [841's fix](841-sqlite-half-a-transaction.md).

**How it showed.** `sqlite3 -bail` was paused for 3 s in an import. It stored 0 of 1,000 rows, went on, and exited 0.

**Cause.** A failed commit left its connection usable, as the program is told. But the shell drops the result of its own commands' commits.

**Fix.** Those run through `sqlite3_exec`, unlike the user's statements. One that fails for storage ends the connection, which also sets the exit status.

**Test.** `tests/cases/run 1048`. **Cost:** the shell's user must open the database again.
