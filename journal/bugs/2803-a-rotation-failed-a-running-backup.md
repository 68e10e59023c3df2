# 2803: a new credential failed a running export or import

**Found by** an independent test of the roles and the change of authority in 0.6.0.

**How it showed.** The manual's steps for a rotation, or for a change of authority, made both commands fail at their ends.

**Cause.** `Control` read its credential once. Only the library and the servers followed the file.

**Fix.** `Control` looks at the file before each new connection. Every long command goes through it, and dials servers with a freshly read file already.

**Test.** security/a_new_credential_fails_a_running_backup.py, in both forms.

**Cost.** One `stat` for each dial of a coordinator.
