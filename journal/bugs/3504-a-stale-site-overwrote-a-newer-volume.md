# 3504: with three clusters, a stale site overwrote a newer volume

**Found by** the review of 0.6.0, with `tests/cases/backups/stale_site_overwrites_a_newer_volume.py`.

**How it showed.** After a trip to C and back, A accepted the way back from B, which it had rightly refused before.

**Cause.** A volume's count of promotions held only against its last partner, and each new pair began at 0.

**Fix.** The count holds against any partner, and a replica takes on its source's count in each round.

**Tests.** That script, and `a_promoted_volume_follows_only_one_that_was_promoted_later_…` in `rules/map/tests/rewrites.rs`.
