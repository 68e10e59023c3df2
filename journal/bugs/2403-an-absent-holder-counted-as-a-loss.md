# 2403: a promotion destroyed a block that an absent server held

**Found by** the review of 0.6.0, with `tests/cases/backups/promotion_loses_a_block_that_an_absent_server_holds.py`. A rollback did the same but for the deletion, which is 2304.

**How it showed.** The promotion wrote the block as lost, and deleted the moment, and with it the good copy.

**Cause.** A read of a snapshot gave the same failure for a lost block as for one whose other holder was away.

**Fix.** The reads now differ. With a holder away the command stops, and the volume stays closed. If it opens with any lost block, the same order gives the moment a lasting name.

**Tests.** That script, `rollback_loses_a_block_that_an_absent_mirror_has.py`, `promotions::it_gives_up_no_block_that_an_absent_server_has` and the two tests after it.

**Cost.** Such a command waits for the server, for `declare-lost` or for `--salvage`.
