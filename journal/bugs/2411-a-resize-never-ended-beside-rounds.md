# 2411: a resize never ended beside a replica's rounds

**Found by** the review of 0.6.0, with `tests/cases/backups/shrink_never_ends_beside_replicate.py`.

**How it showed.** A shrink swept again and again, and a growth was refused as stale.

**Cause.** Any order on the volume made the end of a sweep stale, and each round takes a snapshot.

**Fix.** It passes if the receipts show the volume in that same shrink all along, with no loss. Comparing sizes would not do, as the volume may have grown and shrunk again.

**Tests.** That script, and `a_sweep_outlasts_snapshots_but_not_another_shrink_to_the_same_size` in `rules/map/tests/rewrites.rs`.
