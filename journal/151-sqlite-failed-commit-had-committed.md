# SQLite reported a commit as failed

**How it showed.** A writer with `auto_vacuum = FULL` froze just after its journal was deleted, and lost its lock. Its `COMMIT` failed and
said to retry, and had committed.

**Cause.** SQLite passes on any error from the steps after the commit: shrinking the file, and unlocking. An outage of 30 s at the unlock
did the same. One at the commit itself gave an I/O error for a write that might still land.

**Fix.** Once the journal has been emptied, those two steps report nothing. A file that stays too long is harmless, since its header has
the size, and an entry that stays is broken in time. The write that empties the journal has no deadline, so its receipt settles it.

**Tests.** `a_commit_stands_if_the_lock_is_lost_before_the_file_has_shrunk` and
`an_outage_at_the_moment_of_a_commit_does_not_make_it_look_failed`, in `tests/sqlite`.

**Cost.** A `COMMIT` that meets an outage at that one write waits for as long as the outage lasts.

**Tried against it.** A committer lost its answer, and then its lock, and 1,040 other nodes wrote until the shard had forgotten its receipt. Its
`COMMIT` failed, and had committed. Now whoever breaks a writer's lock while the journal has not been emptied counts that in the control block, with the
writer's id. A committer that is not among those has committed. The two numbers lie where earlier releases left zeros, so the layout is still 1.
`a_commit_whose_answer_and_receipt_are_lost_stands_though_a_later_writer_died` failed before, and `a_commit_that_never_arrived_fails_though_its_journal_is_gone`
shows the other outcome.

**Left.** If two more writers are ousted before it hears again, the outcome is unknown, and the error log says so. One block cannot name them all.
`a_commit_whose_answer_and_receipt_are_lost_stands_though_two_later_writers_died` shows it.
