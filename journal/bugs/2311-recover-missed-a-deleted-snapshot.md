# 2311: `recover` could not reach a lost block in a deleted snapshot

**Found by** an independent test of 0.6.0.

**How it showed.** `lost-blocks` listed a block under `v@new`, and `recover v@new` said that there is no such snapshot.

**Cause.** A fold leaves a lost block where it is, but `recover` took only snapshots that can be read.

**Fix.** It also takes a deleted one, unless a live one has that name.

**Test.** `tests/cases/snapshots/recover_cannot_reach_a_deleted_snapshots_lost_block.py`.
