# 2312 and 2605: a claim through a snapshot acted on the live volume

**Found by** the tests of snapshots and of the connectors after 0.6.0, each by itself. Case snapshots/a_claim_through_a_snapshot_acts_on_the_live_volume.py got the live block's version, and took that block out of storage RAM.

**Cause.** A snapshot's read has the address of its volume's block, and the engine turned any prepared read into a claim.

**Fix.** A claim on a snapshot fails with `Error::Snapshot`, as a write does. Nothing else was tried, and it costs nothing.

**Tests.** That case, and `handles::a_snapshots_block_cannot_be_claimed` in tests/snapshots.
