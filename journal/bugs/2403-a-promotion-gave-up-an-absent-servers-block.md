# 2403: a promotion destroyed a block that an absent server held

**Found by** an independent test of 0.6.0.

**How it showed.** A round was cut short, one server was down, and a kept block had rotted on the other. The promotion marked it lost and deleted the moment, which freed the good copy.

**Cause.** That of [2304](2304-a-rollback-lost-what-an-absent-mirror-had.md). [1640](1640-a-promotion-destroyed-a-good-copy.md) had made a promotion stop at any unreadable block, and advised `--salvage`, which destroyed the copy all the same.

**Fix.** That of 2304.

**Test.** `tests/cases/backups/promotion_loses_a_block_that_an_absent_server_holds.py`, and `promotions::it_gives_up_no_block_that_an_absent_server_has`.
