# Dead readers locked an SQLite database for good

**How it showed.** After about 650 readers had ended without unlocking, every connection got `SQLITE_BUSY`.

**Cause.** Readers do not block readers, so nobody watched their entries. Once those filled the control block, a newcomer's entry did not
fit, and it gave up before it had watched anyone.

**Fix.** A newcomer that finds 350 entries is blocked by them all, so it watches them, and removes the silent ones after 3 s. It gives up only
once it has seen every one alive. That many always fit, so a holder can always renew.

**Test.** `a_control_block_that_dead_readers_have_filled_lets_others_in`, in `tests/sqlite`.

**Cost.** With no writer, one reader waits 3 s for each 350 that die.

**Tried against it.** A second reading of the change found no way round it, and the case that first showed it now holds.

Found by: the review of 317d1f6.
