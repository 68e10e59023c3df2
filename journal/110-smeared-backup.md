# A restored backup counted as a copy before it was read

**How it showed.** A server was restored from a copy that was made piece by piece while it ran. It became `healthy`, `ok-to-stop` approved
its partner, and replacing that disk lost a block or two.

**Cause.** Such a copy lists blocks whose slots were copied before they were written. A resync compares only the lists.

**Fix.** The survivor remembers the floor at which its partner left the in-sync set. If the partner returns behind that, or incomplete, or
the survivor has restarted and cannot tell, it sends `Doubt` before the resync. A server that has blocks of the shard, and has not served it since
its start, then rereads its disk. So does the heir of an accepted loss. A rereading disk already counts as unsound for `status` and `ok-to-stop`.

Reading the disk after every crash would be simpler, and would make each restart as slow as a full resync.

**Tests.** `a_disk_that_was_set_back_is_read_in_full_before_it_counts_as_sound`, `a_disk_that_has_only_lost_its_power_is_not_read_in_full`.

**Cost.** One pass over the disk at `resync_rate`, during which the cluster is not `healthy`. A sound disk pays that too if it was killed in a
resync, or if its partner restarted while it was out of sync. The wire has a new message.

**Tried against it.** The first case, run again, lost no block.

**Left open.** A copy whose heads were taken after the cluster's last write is not behind, so only the scrub finds its gaps.
Its journal is that of a crashed disk, so only a pass after every crash would find it sooner. `a_backup_whose_heads_follow_the_last_write_is_read_in_full_too` shows it.
