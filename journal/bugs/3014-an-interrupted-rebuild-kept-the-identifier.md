# 3014: After a Ctrl-C, a clone's second `rebuild` kept the original's identifier

- **Found by.** The test that followed 0.6.0's manual as a user would.
- **How it showed.** It exited 0 without a word.
- **Cause.** The recovery made the volume the instance's own before it had a new identifier.
- **Fix.** The skeleton says that a separation has begun, until the write that gives the identifier. Meanwhile `rebuild` finishes it, and a start is refused. `rebuild` also writes `pg_control` last, so a directory that lacks its role's settings cannot start.
- **Test.** `tests/cases/run 3014`.
