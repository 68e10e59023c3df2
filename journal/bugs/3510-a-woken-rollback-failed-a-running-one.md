# 3510: a woken rollback changed the goal of a running one

**Found by** the review of 0.6.0, with `tests/cases/snapshots/woken_rollback_fails_a_running_one.py`.

**How it showed.** Both commands exited 1, and the volume stayed closed.

**Cause.** Any node's step passed while the volume was closed.

**Fix.** A step needs the [token](../tokens-for-closed-volumes.md).

**Tests.** That script, and `only_the_last_rollback_opens_it_…` in `rules/map/tests/rewrites.rs`.
