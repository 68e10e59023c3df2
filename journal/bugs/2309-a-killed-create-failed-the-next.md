# 2309: after a killed create of many volumes, the next one failed

**Found by** an independent test of 0.6.0.

**How it showed.** The next command gave up after 30 s, and blamed one that no longer ran.

**Cause.** It watched each volume's unfinished snapshot for 3 s in turn.

**Fix.** It times them all together.

**Test.** `tests/cases/snapshots/a_killed_create_of_many_volumes_fails_the_next.py`.
