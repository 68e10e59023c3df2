# 4082: a rollback overlooked a paused library of 0.6.0

**Found by** an independent test of the fix of 3401. An SQLite connection of 0.6.0 was paused, the coordinators were restarted in turn, and its volume was rolled back. Its next `DELETE` emptied another table.

**Cause.** The command went by the links that the coordinators had at that moment, and nothing stopped the library afterwards.

**Fix.** A lane remembers the count of rollbacks at which each older node first used a volume. Once the count differs, it answers that the volume is unknown, which every release understands. It forgets a node at its goodbye.

Going by the first revision that a node has shown lost. A restarted server takes every old rollback for a new one, and would refuse nodes that came long after it.

**Test.** snapshots/rollback_overlooks_a_paused_older_library.py. It needs 0.6.0's extension. The simulator has no older builds.

**Cost.** A look at the link's version for each request, and two look-ups more for an older node's. A lane keeps a few words for each older node that has died, until it restarts. Nothing was timed.

**Left.** That memory is neither stored nor mirrored. If the primary too has restarted or changed while the library was away, it goes on. The same script shows that with `servers`. Refusing older libraries every volume that was ever rolled back would close it, but would shut out those that work today.

No refusal in the command can close it. Once every process has restarted, nothing in the cluster knows of the paused library, so that cluster looks like one that never had any. The command would have to refuse every rollback.
Refusing only for a while after a restart fails too, as a pause has no bound. What can close it is a stored record of the older libraries that have used a volume, which is new state in the map. That was not tried.
