# 4063: no command replicated between versions 7 and 8

**Found by** an independent test of the fix of [2401](2401-a-woken-round-overwrote-a-promoted-volume.md).

**How it showed.** With only the replica's cluster finalized, the new command sent the operator to the old one, which that cluster refused. Before any finalize, the new command could not promote.

**Cause.** It asked version 8 of the source too, which gets no order with a token.

**Fix.** The source needs version 7. There the way back takes its cuts from the list of volumes. The map accepts a promotion's orders at version 7, as they store only what 0.6.0's would. The command names any coordinator that is too old to read them.

**What lost.** Rounds with tokens at version 7 would store cuts that 0.6.0 cannot read, and a second path with the old orders would bring 2401 back. So 0.6.0's command serves until the replica's cluster is finalized.

**Tests.** `a_promotion_with_a_token_needs_no_finalize_and_leaves_what_one_of_version_7_does` in `rules/map/tests/rewrites.rs`. With a build of 0.6.0, `no_release_replicates_between_versions_7_and_8.py` and `a_site_is_lost_before_the_finalize.py` in `tests/cases/backups`.

**Cost.** A promotion before the finalize asks each coordinator for its build.
