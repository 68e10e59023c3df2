# 3506: a woken rollback or promotion took the volume from a running engine

**Found by** the review of 0.6.0, by pausing the command between its step and its attach.

**How it showed.** A second run ended well and an engine started. The first woke and attached, and then advised running it again, which would have discarded the engine's writes.

**Cause and fix.** Those of [2401](2401-a-woken-round-overwrote-a-promoted-volume.md). A command that fails also reads the map before it gives advice, and says so if another has had the volume.

**Tests.** `only_the_last_rollback_opens_it_…` and `a_tool_that_wakes_before_it_has_closed_…` in `rules/map/tests/rewrites.rs`.
