# 2310: `snapshot create` never succeeded from 220 ms away, and blamed a primary

**Found by** an independent test of 0.6.0.

**How it showed.** It held the volume's writes five times, and failed after 38 s with "no primary".

**Cause.** A hold lasts 200 ms, and ran out before the next step arrived.

**Fix.** The command times the step before the hold, and asks for none that it cannot use. If that lasts for all its patience, it names the distance. A closed volume has no users to hold up, so its hold lasts 5 s.

**Cost.** An open volume could still not be cut from that far, until [2407](2407-no-round-from-a-distant-site.md) was fixed.

**Test.** `tests/cases/snapshots/a_distant_create_never_succeeds_and_holds_writes.py`.
