# A woken SQLite writer was busy for ever

**How it showed.** A writer froze in a transaction and lost its lock. Its `COMMIT` then gave `SQLITE_BUSY`, however often it was repeated.

**Cause.** Raising a lock whose entry had gone counted as busy, which tells SQLite to keep the transaction.

**Fix.** It is the I/O error of a lost lock, for a reader that begins to write too.

**Test.** `a_woken_holder_is_told_that_its_lock_is_gone_and_not_to_wait`, in `tests/sqlite`.

**Cost.** A lone statement that loses its lock before its first write fails, where the busy handler used to start it again.

**Tried against it.** A second reading of the change found no way round it, and the case that first showed it now holds.

Found by: the review of 317d1f6.
