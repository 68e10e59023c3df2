# 880: Readers kept each other from a rollback

**How it showed.** Nobody could read for a minute after a writer's death.

**Cause.** The recovering reader gave up while the others were still leaving.

**What failed.** At first it waited while their number fell. But each of 96 readers came and left by a durable write, so the first query took 9 to 26 s in 19 runs, and once 35 s.

**Fix.** While a journal has no owner, a reader gets a lock only if nobody else has one, and keeps none between transactions. That replaces the wait.

**Cost.** A reader with no busy timeout is refused from the moment that another has found the journal.

**Test.** `a_reader_that_would_roll_a_journal_back_is_joined_by_no_other`, which fails with 0.4.0's library.

Found by an independent review of 0.4.0, whose case is listed under this number.
