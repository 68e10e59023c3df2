# 2401: a woken `volume replicate` overwrote a promoted volume

**Found by** the review of 0.6.0, with `tests/cases/backups/replicate_overwrites_a_promoted_volume.py`.

**How it showed.** The command was paused or cut off as it started. The replica was promoted, and took 256 writes. The command came back and undid all of them.

**Cause.** Taking a replica was two orders, and the second was an ordinary attach, which the map allowed once the promotion had ended the closure.

**Fix.** One order closes and attaches, and every later order and write carries its [token](../tokens-for-closed-volumes.md).

**Tests.** That script, and `a_replica_opens_only_by_a_promotion_after_which_no_round_counts` in `rules/map/tests/rewrites.rs`.

**Cost.** New orders, so the command needs cluster version 8.
