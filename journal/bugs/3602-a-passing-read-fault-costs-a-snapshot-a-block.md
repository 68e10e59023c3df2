# 3602: a passing read fault of both disks cost a snapshot a block

**Found by** a review of the notes on [snapshots](../snapshots.md).

**How it showed.** Both disks failed the reads of one block, and the volume overwrote it meanwhile. With sound disks the snapshot's block still failed.

**Cause.** The write kept the block as lost, and freed its slot. A mirror gave one answer for wrong bytes, for none and for an error.

**Fix.** From version 8 on, a server says when its device failed the read. If two disks do so for a block, its first write after a snapshot waits, as it does for a disk that is away.

Waiting on the primary's own error alone needs no message, and lost on paper. A lone disk's bad sector is copied to a new mirror as lost, and no write could ever have cured that block.

**Cost.** If both disks really have a bad sector under one block, it cannot be written until the snapshots that need it are deleted, or one disk is replaced. The writer sees a timeout, and only the primary's log says why.
At first the tools' writes waited too, which [stopped a replica](4240-two-bad-sectors-stopped-a-replica.md) and [left a volume closed](4243-two-bad-sectors-left-a-volume-closed.md).

**Test.** `tests/cases/snapshots/passing_read_fault_costs_a_snapshot_a_block.py`, which now also writes the block once the fault has passed.

**Left.** By the code, a passing error of the only disk that has the bytes still costs the snapshot that block, as it does before the finalize. So does one of both disks, if a replica's round, a rollback, a promotion or a shrink writes the block.
Ending these needs [a keep that moves the slot](../proofs-of-loss-and-absence.md#what-is-left).
