# 3513: `verify-backup` passed an increment that had no base

**Found by** an independent test of 0.6.0.

**How it showed.** It exited 0 where an import of the same file exited 1.

**Cause.** It asked for a full backup only when given several files.

**Fix.** It always does, unless `--alone` is given.

**Test.** `tests/cases/backups/verify_backup_passes_an_increment_with_no_base.py`.
