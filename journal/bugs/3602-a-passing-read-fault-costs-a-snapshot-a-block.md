# 3602: a passing read fault of both disks costs a snapshot a block

**Found by** a review of the notes on [snapshots](../snapshots.md). It is open.

**How it shows.** Both disks fail the reads of one block, and the volume overwrites it meanwhile. With sound disks the snapshot's block still fails.

**Cause.** The write keeps the block as lost, and frees its slot. A bad sector looks the same, and there the overwrite is the cure.

**What a fix needs.** [A keep that moves the slot](../proofs-of-loss-and-absence.md#what-is-left). None was tried.

**Test.** `tests/cases/snapshots/passing_read_fault_costs_a_snapshot_a_block.py`, which is expected to fail.
