# 4045: a merge cost an idle clone blocks whose bytes were not in doubt

**Found by** an independent test.

**How it showed.** After an accepted loss, blocks of a clone that nobody had written failed for good, though the remaining disk had their bytes.

**Cause.** A merge makes each write lost that may have been dropped. It did so with the primary's own writes too: keeps, and the copies of a fold or a flatten.

**Fix.** No disk counts those as in doubt. They only move bytes, so they are right whether or not they were kept. They are left out where a disk lists its doubts, and not where the heir settles them, since the heir copies no block that is listed as in doubt.

**Cost.** None. A server of 0.6.0 still lists them.

**Test.** `tests/cases/snapshots/merge_costs_an_idle_clone_its_blocks.py`, with `keep` and with `flatten`.
