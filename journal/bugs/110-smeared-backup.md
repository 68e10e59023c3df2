# A restored backup counted as a copy before it was read

**How it showed.** A server was restored from a copy that was made piece by piece while it ran. It became `healthy`, `ok-to-stop` approved
its partner, and replacing that disk lost a block or two.

**Cause.** Such a copy lists blocks whose slots were copied before they were written. A resync compares only the lists.

**Fix.** A server that starts with blocks rereads its disk, unless it finds the store as its last process closed it. A rereading disk already counts as
unsound for `status` and `ok-to-stop`. An orderly stop writes `blocks.closed`, with the inode and the change time of each tier's file, and a start removes it.
No copy keeps a change time, so the note vouches for no copy, even one during which the server was stopped. The heir of an accepted loss rereads too.

**What failed.** The first fix had the survivor tell a partner that returned behind its last floor. A copy whose heads were taken after the cluster's last
write is not behind, and its journal is that of a crashed disk. So only a pass after every crash finds its gaps, and that message is gone again.

**Not taken.** A pass after every start needs no note, and would make a rolling restart as slow as refilling every disk. A mark in the journal would be copied with it.

**Tests.** `a_disk_that_was_set_back_is_read_in_full_before_it_counts_as_sound` and `a_backup_whose_heads_follow_the_last_write_is_read_in_full_too` in the simulator,
whose stops leave no note. With real servers, `a_store_that_is_not_as_its_server_closed_it_is_read_before_the_partner_may_stop`, and
`a_restart_does_not_end_the_search`, which shows that an orderly stop costs no pass.

**Cost.** After a crash, a kill, a move of the directory or an upgrade, one pass over the disk at `resync_rate`: by arithmetic, 4.6 hours a TiB at the default. The server serves
and is in sync meanwhile, but the cluster is not `healthy`. `a_disk_that_has_only_lost_its_power_is_not_read_in_full` asserted the opposite, and is gone.

A full store did not record that it needed rereading, so an orderly stop ended the reading. It now does as it closes:
`a_full_store_that_is_closed_remembers_that_it_needs_rereading`.

The watch for overwritten stores could write its canary just after the note, so 6 of 1,440 orderly stops cost a pass, and a test with a low `resync_rate` failed.
The note now waits for the watch: `the_note_of_an_orderly_stop_waits_for_the_watchs_last_write`.

Found by: a test with real servers and a piecewise copy. The remainder, by an attempt to break the first fix.
