# 3015: increments succeeded on a damaged full backup

**Found by** an independent test of 0.6.0.

**How it showed.** Two increments exited 0, and their import failed.

**Cause.** An export read only the two ends of an earlier file.

**Fix.** It reads all of it, unless `--trust-earlier` is given.

**Cost.** An increment of a full backup first reads that once. Files further back in the chain are not seen.

**Test.** `tests/cases/backups/increments_pile_up_on_a_damaged_backup.py`, and `increments::`'s refusals.
