# 199: a restore from a log of 0.2.0 carried out an order that had never committed

**How it showed.** Under 0.2.0 a leader died with `volume delete` in its log alone, and the volume went on taking writes. After a restore from that directory, the servers erased it.
With `volume create`, another volume's blocks showed under the name that had never been given.

**Cause.** Format 1 does not say how far it has committed, so the fix of [149](149-restore-replays-an-uncommitted-order.md) replayed all of it.

**Fix.** If any server is `uninformed`, a volume that has blocks and is not listed is kept, as `recovered-ID`.
The replay also lists the volumes that were deleted or shrunk past the last entry that is known to have committed. Those keep their blocks too, unless a server's `map.known` has the final list. So no order erases a block.

**What the second fix missed.** It had only the first rule. But if the followers die and no successor is elected, no server sees a later map, so none is `uninformed`.
A failed `volume delete` then cost all of 512 acknowledged writes, and a failed shrink 384. The same script now loses none.

**What failed.** The first fix also dropped the log's last change to the volumes, which nothing speaks for. But that order has nearly always committed. So a deleted volume came back, which
`every_block_of_every_archive_reads_back_after_a_restore` caught, and the newest volume lost its name. That part was undone. Stopping at the snapshot would cost every name since.

**What that left open.** A name or a size could be wrong. The plan lists the volumes that it has renamed or grown, but names a risk only if a server is `uninformed`. Such a log is the same as one whose order committed.

**Closed** (a549223f). Format 1 is no special case any more: a restore applies an entry only if it is known to have committed. The log cannot show that, but a server of 0.2.0
synced its `map.seen` before it acted on any order, and that proves every entry up to there. So all of 0.2.0's archives restore with their names.

An entry that is dropped may have committed after all. If it made a volume, the blocks come back as `recovered-ID`. If it grew one, the blocks past the old end are kept.

**Tests.** `a_restore_drops_an_order_that_a_leader_of_0_2_0_never_committed` restores a cluster of 0.2.0 in which one log has `volume delete db`. Release 0.3.0 calls that volume `recovered-2`.
Also `volume_orders_that_a_deposed_leader_took_in_format_1_are_dropped` and `no_entry_that_may_have_committed_or_not_costs_a_block`.

**Cost.** An order that committed while no surveyed server listened is undone. Servers of 0.1.0 kept no `map.seen`, so volumes made since its last snapshot lose their names in a restore.

Found by: a separate check of `restore`, and the rest by a separate check of the fix.
