# PostgreSQL waited for its lease under a lock

**How it showed.** All servers froze while a serializable statement ran. It could not be cancelled, and other serializable sessions hung behind
it, even those with only local tables. A `DELETE` of toasted rows under `REPLICA IDENTITY FULL` could not be cancelled either.

**Cause.** The fix for 129 waits in `GetTransactionSnapshot` and `relation_open`. Checks for serializable conflicts call the first under LWLocks, and a
fetch of an old row's TOAST values calls the second under a buffer's lock. An LWLock holds interrupts off.

**Fix.** A read does not wait where interrupts are held off, if its statement has seen a live lease. Its rows were then current at a moment after it
was sent. The next statement and the commit wait as before.

**What failed.** The first patch skipped every such wait. But a session that has not used the volume passes its snapshot with no lease, and an index's
support function can then open a table on the volume under a buffer's lock. A test showed that query answering with no lease, so the second patch made a first use wait.
That let an old row out after a takeover: it took `uses_volume` for proof of a wait, but evicting a dirty page sets that too, as does a first wait whose
cancel is caught. `has_waited` now records the lease itself, and a read that is free to wait and finds no lease clears it.
The first test raced a `statement_timeout` against the freeze. It now holds the statement at an advisory lock.

**Cost.** None in speed. A wait that is still needed under a lock cannot be cancelled, like a read of a page in an outage.

**Test.** `a_statement_that_loses_the_lease_midway_can_be_cancelled`, `a_first_use_of_the_volume_waits_even_under_a_lock` and
`a_read_under_a_lock_waits_if_its_statement_caught_the_cancel_of_its_first_wait`, in `tests/postgres/waits.rs`.

Found by: a separate check.
