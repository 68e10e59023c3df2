# 898: a finalize that was "held back" barred the previous release

**Found by** an independent review of 0.4.0, case stuck/held_back_finalize_bars_the_previous_release.py.

**How it showed.** The leader logged the order and was killed. The next one said that it held the finalize back, which the manual says has changed nothing. The first then refused the previous release.
From 0.4.0 to this release, that happened in 3 trials of 4.

**Cause.** The tool gave its last try's answer, though an earlier one had got none. A coordinator must count an uncommitted version, as it may have committed elsewhere.

**Fix.** If the leader has changed during the order, a refusal becomes an unknown outcome, which the manual says to repeat. And a leader refuses only once all that it had queued has been decided, and has not raised the version.

**Test.** That case.

**Cost, and what is left.** A refusal takes one commit. That coordinator still cannot go back, but the operator is told so.
