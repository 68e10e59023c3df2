# 535: an interrupted `add-coordinator` failed when it was run again

**How it showed.** With `--replaces K` it said "there is no coordinator K", and left its draft.

**Cause.** As in [534](534-changes-that-are-run-again.md), it knew an interrupted run only by a cluster file that was behind the map.

**Fix.** A draft that lists just the present coordinators also counts as left by such a run.

**Test.** `a_change_that_was_interrupted_before_it_removed_its_draft_can_be_run_again`.

**Cost.** None.

Found by: a separate check of the operator's tools.
