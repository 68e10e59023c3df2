# 4064: after a finalize, 0.6.0's `replicate --every` neither sent a round nor ended

**Found by** an independent test of the fix of [2401](2401-a-woken-round-overwrote-a-promoted-volume.md).

**How it showed.** The service blamed the coordinators at each round and never exited, so no supervisor restarted it from the new package.

**Cause.** It could not decode the refusal. And it repeats any refused round: it ends only if the closure names a node that is not its own.

**Fix.** The finalize to version 8 takes the node out of each replica's closure, so the service exits at its next try. Coordinators give an older tool the text of a newer refusal. The manual has the steps.

**What lost.** Holding the finalize back would miss a service that is cut off just then, and the coordinators know a tool by its credential and host, not by its node.

**Tests.** `a_finalize_takes_a_replica_from_its_service_of_version_7_and_from_no_later_one` in `rules/map/tests/rewrites.rs`. With a build of 0.6.0, `tests/cases/backups/finalize_breaks_older_commands_unseen.py`.

**Cost.** The service's last line says "promoted, deleted or taken over", which is all that it can say.
