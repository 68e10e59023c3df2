# 4243: two bad sectors made a rollback leave its volume closed

**Found by** an independent test of the fix of [3602](3602-a-passing-read-fault-costs-a-snapshot-a-block.md), which caused it. No release had it.

**How it showed.** Both disks gave errors for one block that a newer snapshot needed. The rollback timed out with every block closed, and a shrink stayed unfinished. No message named the cause.

**Cause.** That of [4240](4240-two-bad-sectors-stopped-a-replica.md).

**Fix.** That of 4240, and a discard past a volume's end does not wait either. An ordinary write still does. Its primary then logs the block, the cause and the two ways out, once a term.

**Cost.** If the fault passes, the snapshots that had those bytes have lost the block, as in 0.6.0.

**Tests.** `tests/cases/snapshots/rollback_closes_a_volume_at_two_bad_sectors.py`, also with `shrink`. The case of 3602 looks for the line in the log.

**Left.** `status` does not name a write that waits. `ok-to-stop` refuses both servers meanwhile, though replacing either disk ends the wait, and `recover --zeros` advises the write that waits.
