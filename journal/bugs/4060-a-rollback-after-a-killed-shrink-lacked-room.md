# 4060: a rollback after a killed shrink closed the volume for good

**Found by** an independent test of the fix of [2301](2301-a-full-disk-left-a-volume-closed.md).

**How it showed.** A shrink was killed. The rollback that should undo it passed the estimate of room, closed the volume, and stopped at a full disk at each try.

**Cause.** The estimate counted the blocks that had changed so far. The rollback then finished the shrink, and each block that this discarded had to be written again beside its kept copy.

**Fix.** It estimates again once it holds the volume and the shrink has ended, and opens the volume if that fails. This also covers what was written while the command stood at its question. The first estimate stays, as its refusal disturbs no user.

**Test.** `tests/cases/snapshots/rollback_after_a_killed_shrink_closes_for_good.py`.

**Cost.** One more listing for each rollback. A rollback that is refused so has finished the shrink.
