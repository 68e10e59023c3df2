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

**Still open.** A name or a size can be wrong. The plan lists the volumes that it has renamed or grown, but names a risk only if a server is `uninformed`. Such a log is the same as one whose order committed.
`volume_orders_that_a_deposed_leader_took_in_format_1_are_dropped` is expected to fail.

**Tests.** `blocks_are_not_left_to_be_erased_by_a_list_that_no_server_confirms`, `a_delete_or_a_shrink_in_format_1_is_doubted_until_a_server_has_seen_it` and `a_doubted_delete_or_shrink_cuts_off_no_block`.

**Cost.** With `uninformed` servers, or after an order that committed and that no server noted, a deleted volume's blocks that a disk had yet to erase come back as `recovered-ID`. An unfinished shrink is undone in the same way.

Found by: a tester of `restore`, and the rest by a tester of the fix.
