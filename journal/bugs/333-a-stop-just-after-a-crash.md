# 333: PostgreSQL ignored a stop that came just after a crash

**How it showed.** `a_commit_is_not_acknowledged_while_the_stamp_cannot_change` hung at its end in 2 of 10 runs, as the postmaster outlived SIGQUIT.
That test was first changed to let the restart succeed, which only hid the bug. The change is undone.

**Cause.** The extension's restart loop caught stop signals with handlers of its own. One that came earlier, once the postmaster had begun to
reinitialize, was only noted for the main loop. That does not run until the restart succeeds.

**Fix.** The patch exports the postmaster's own note, and the loop reads that. The extension's handlers are gone.

**Test.** `a_stop_between_a_crash_and_a_failing_restart_ends_postgresql` holds the postmaster in that gap, with a pipe in place of `pg_control`.

**Cost.** One more function in the patch.

Found by: a test that hung now and then.
