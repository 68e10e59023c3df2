# 2406: `volume promote` named a later moment than the volume had

**Found by** the review of 0.6.0, with `tests/cases/backups/promotion_names_a_later_moment_than_it_has.py`, which is its test.

**How it showed.** The time was late by the length of the last round.

**Cause.** It was that of the replica's snapshot, which is taken as a round ends.

**Fix.** It prints the time of the source's snapshot, which the pairing has.
