# A write that overtakes a resync's copy

Seed 6000003362, one of 100,000 at 7e17964b, turned a saved block into zeros on its only in-sync disk.

1. A resync is loading a block when a write of it arrives. The copy is dropped, since the write replaces it.
2. The newcomer stores that write over nothing, or over an old version. It joins before the write has committed.
3. It takes over, restarts before the floor has risen, and cannot read the write.
4. Rule 45 undoes the write to what it replaced **on that disk**. The saved version was never there.

A resync already waited for the writes that were pending when it began, for this reason. Since a35ef59e it also waits for each write that takes a copy's place.
So on a complete disk, a write above the floor replaced the same version as on the primary. By its code, release 0.3.0 has the bug too.

| option | verdict |
|---|---|
| Wait for the writes that overtook a copy | Chosen. It costs at most one commit's time at the end of a resync, which was not measured. |
| Wait for every write before the end | As safe, but every busy resync would wait. |
| Send the old version too | The store cannot put a version under a later one. |
| Undo nothing that came during a resync | It needs a stored mark, and one spoiled copy of an unanswered write would lose the block. |

The others were not built.

The first scenario stalled the primary's disk, as the seed had, and passed without the guard: since cb04a597 a proposal waits for that disk.
That only narrowed the window. The map can still take the new mirror and miss the write's floor, and the scenario now loses proposals to show it.

The wait also covers the scenario of `CompleteHasNoGap`, whose test now switches the new guard off to show that its own is needed.
