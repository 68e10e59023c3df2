# 2315: a rollback that was interrupted early barred all users, with no warning

**Found by** the review of 0.6.0, with `tests/cases/snapshots/an_interrupted_rollback_bars_users_with_no_warning.py`, which is its test.

**How it showed.** After Ctrl-C in the first second, reads failed as attached, and `status` was healthy.

**Cause.** For one lease the command had only attached the volume, which looks like an engine.

**Fix.** Its first order closes the volume. `status` warns of that state too, and names `volume detach`, which opens a volume that has no goal yet.
