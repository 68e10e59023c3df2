# Sound disks counted repairs

**How it showed.** After a failover had undone a write, the old primary counted a repaired block, which raises the alert for a failing disk.
A power cut during an upgrade left `disk-errors`.

**Cause.** An undone write's block is stored as a repair over a hole, and every repair counted. A start counted each slot without a head as
damaged, also those that the start before had not come to write.

**Fix.** Filling a hole counts as no repair. A start counts no bad head if no commit has followed the start before.

**Tests.** `a_write_that_a_failover_undoes_counts_as_no_repair`, and the store's `a_power_cut_at_any_step_loses_nothing_nor_does_another_during_the_next_attempt`.

**Cost.** A head that rots between two starts with no commit between them is mended without being counted.

**Tried against it.** The first case, run again, counted no damaged block in five failovers.

Found by: the review of 317d1f6.
