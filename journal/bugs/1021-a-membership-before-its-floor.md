# 1021: an earlier release's floor passed for witnessed once a server had started

**Found by** a test of [807's fix](807-a-floor-that-nobody-witnessed.md) on real processes.

**How it showed.** After an upgrade, a lone primary started and was killed within 1.25 s. `declare-lost` then called its outdated mirror whole, and 304 acknowledged writes went unnamed.

**Cause.** A floor counts as witnessed from the entry's first membership. But it rose only with the new term's first note, after the fence.

**Fix.** Before a server proposes that membership, it raises the floor to its own position, short of the writes that it may still undo. A restarted pair already did so for what both disks hold.

| option that lost | against |
|---|---|
| Raise it in the map's rules, to the proposal's position | They cannot know which torn writes of 0.3.0 are to be undone, and none below the floor is. |
| Count a floor only once it has reached the term's start | Every short term of any cluster would end in a merge and a false alarm. |

`restore` also begins a membership, but it replaces the floor by its leader's position, or accepts a loss. So no earlier floor outlasts it.

**Cost.** One more proposal for each shard, once. If the further disk of a pair dies just after it, the other may need `accept-loss` for a write that was never acknowledged.

**Test.** `the_floor_covers_a_lone_servers_old_writes_as_soon_as_it_counts_as_witnessed`.
