# 3012: an interrupted round began again, so it might never end

**Found by** the review of 0.6.0, with `tests/cases/backups/interrupted_rounds_never_catch_up.py`, which is its test.

**How it showed.** A round of 12 s was killed after every 8 s. Six tries wrote the volume nearly four times over, and the replica got no newer moment.

**Cause.** Nothing recorded what a round had sent.

**Fix.** A round notes in the map below which block it has sent all, and of which moment. Below that block the next round sends only what the source has changed since that moment.
It needs no snapshot to stay, and no versions of the replica: only rounds write that, and whatever a later try wrote there was such a change. A loss or a restore on either side voids the note.

**Cost.** One order every 2 s of a round, and less often as the round gets longer. A round still never ends if the source changes faster than its tries can send.
