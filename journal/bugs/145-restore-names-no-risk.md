# 145: a plan named no risk, though a survey showed later writes

**How it showed.** A disk that had been set back was complete, and its partner had later writes but had lost a page. The plan asked for no flag.

**Cause and fix.** Only a later term counted as proof of later writes. Now any later position does ([140](140-restore-takes-an-outdated-disk.md)).

**Test.** `a_plan_names_a_disk_that_was_set_back_beside_a_later_incomplete_one`.

**Cost.** A crash during a resync can make the plan ask for `--accept-data-loss`.

**Tried against it.** The first case was run again on real processes, and held.

Found by: the review of 317d1f6.
