# 2804: an operator could make a clone show the original's later blocks

**Found by** a test of the roles of 0.6.0.

**How it showed.** An operator sent `Delete` and `Drop` for a middle snapshot, with no fold between. A clone of an older one then read 64 of 64 blocks that the original had written later.

**Cause.** The map took `Drop` and `FinishFlatten` on trust. The tool also chose where each page of a fold began, so even a primary did not know whether it had passed all blocks.

**Fix.** A primary keeps the walk's cursor itself, and signs its end with the shard and the term. From version 8 the leader refuses both orders until it has seen that for every shard's present term. [The design](../proofs-of-loss-and-absence.md) has the options.

**Cost.** One signature for each shard and fold. A failover starts that shard's walk again. Until an upgrade is finalized, the orders are still taken on trust. So is `Name`: an operator can name a snapshot whose shards were cut at different times or not at all, but none with blocks from after its naming.

**Test.** `tests/cases/security/an_operator_shows_a_clone_the_originals_later_blocks.py`, `proofs::no_order_drops_a_snapshot_…`, and the simulator's `a_tool_gets_no_proof_of_a_fold_by_skipping_its_blocks`.

**Afterwards.** In a trial of CI on an overloaded machine, two chaos runs failed with "has yet to vouch". The command counted its patience from the first walk's end, and showed every proof again in each round, which gave other shards time to change their terms. It now shows only the new proofs, unless the leader is a new one, and goes on while each round brings some.
