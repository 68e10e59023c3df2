# 4042: a fuzzy export went on across an accepted loss

**Found by** an independent test.

**How it showed.** It exited 0, and 3,584 of its 4,096 blocks were older than at its start.

**Cause.** Only an export of a snapshot looked for a loss.

**Fix.** Every export compares the accepted losses before and after.

**Test.** `tests/cases/backups/fuzzy_export_spans_an_accepted_loss.py`.
