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

**More than one.** The control block names only the last of them, so a committer that had missed two more still failed though it had committed.
Now the next breaker first copies that name into a ring in blocks 2 to 15, which the committer reads back.
`a_commit_whose_answer_and_receipt_are_lost_stands_though_two_later_writers_died` failed before, and `a_commit_that_never_arrived_fails_though_two_later_writers_died`
shows the other outcome. Breaking a writer's lock costs one more read and write.

The ring holds 7,168, and each takes 3 s to oust, so it lasts about six hours of nothing but crashes. No finite record lasts for ever, and SQLite has no
result for "unknown". So a `COMMIT` that was cut off for longer says so on standard error and never returns: `a_commit_whose_outcome_is_forgotten_gives_no_result`.

Found by: a script that froze a committer.
