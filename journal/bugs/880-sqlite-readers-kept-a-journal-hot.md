# 880: Readers kept each other from a rollback

**How it showed.** Nobody could read for a minute after a writer's death.

**Cause.** The recovering reader gave up while the others were still leaving.

**Fix.** It waits while their number falls.

**Test.** `a_reader_that_would_roll_a_journal_back_waits_while_the_others_leave`, which fails with 0.4.0's library.

Found by an independent review of 0.4.0, whose case is listed under this number.
