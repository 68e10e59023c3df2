# 2810: any credential could keep a dead export's snapshot alive

**Found by** a test of the roles of 0.6.0.

**How it showed.** A watcher repeated `StillReading`, and the snapshot went on keeping blocks.

**Cause.** The call needed no right.

**Fix.** It needs an operator's, as taking the snapshot does.

**Test.** `tests/cases/security/any_credential_keeps_a_dead_exports_snapshot.py`, with `watcher` and `reader`.
