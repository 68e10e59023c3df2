# 4066: the way back closed the volume, and then lacked room

**Found by** an independent test of the fix of [2405](2301-a-full-disk-left-a-volume-closed.md).

**How it showed.** The old site's volume became a replica, and every round was refused for room. Neither it nor its `diverged` snapshot could be deleted.

**Cause.** The first estimate came in the round, after the volume had been turned.

**Fix.** The command estimates that round before it closes the volume, and again once no more writes can come. A refusal leaves the volume open.

**What lost.** `volume delete` could take a named moment along, but that has the only copy of the diverged writes. If the source outgrows the room after the turn, the way out is to promote the replica first, which the refusal and the manual name.

**Test.** `tests/cases/backups/way_back_closes_the_volume_and_then_lacks_room.py`.

**Cost.** The way back asks each server for its status twice more. After a loss or a restore it also lists both volumes twice.
