# One spoiled block cost other acknowledged writes

**Found by** an independent review of 0.4.0: cases loss/one_spoiled_block_costs_a_whole_commit.py and loss/unanswered_write_buries_an_acknowledged_one.py.

**Shown by** killing a pair just after 64 writes, and spoiling one block. Up to 60 intact ones were lost. In a second form, the mirror lost its last head,
and a torn write on the primary then buried the acknowledged version under it, which `recover` did not offer.

**Cause.** Since 0c1d5a8c [a pair did not wait for the seal](../a-pair-does-not-wait-for-the-seal.md), and a start drops a whole unsealed commit over one wrong block.

**Fix.** Every record waits for its seal again, and the rules for parting are gone. `recover` also asks each server for the newest version that a write has replaced.

**Tests.** The simulator's checker demands that all a caller has seen is sealed on every in-sync disk. `no_acknowledged_write_is_in_a_commit_that_a_start_may_drop` fails without
`RecordsAwaitSeal`, and the other tests of seals.rs turn that guard off to get the disks that 0.4.0 left. The store has `and_the_newest_version_under_a_write_without_knowing_its_number`.

**Cost.** One more flush for a write. Skipping it had saved 11% of a lone write's time.

**Left.** A commit that 0.4.0 acknowledged, left unsealed and then spoiled is still dropped whole by the first start, as nothing tells it from a tear. The floor shows the loss.
