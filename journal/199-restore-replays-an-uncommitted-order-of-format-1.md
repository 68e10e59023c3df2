# 199: a restore from a log of 0.2.0 carried out an order that had never committed

**How it showed.** Under 0.2.0 a leader died with `volume delete` in its log alone, and the volume went on taking writes. After a restore from that directory, the servers erased it.
With `volume create`, another volume's blocks showed under the name that had never been given.

**Cause.** Format 1 does not say how far it has committed, so the fix of [149](149-restore-replays-an-uncommitted-order.md) replayed all of it.

**Fix.** If any server is `uninformed`, a volume that has blocks and is not listed is kept, as `recovered-ID`. So no order erases a block.

**What failed.** The first fix also dropped the log's last change to the volumes, which nothing speaks for. But that order has nearly always committed. So a deleted volume came back, which
`every_block_of_every_archive_reads_back_after_a_restore` caught, and the newest volume lost its name. That part was undone. Stopping at the snapshot would cost every name since.

**Still open.** A name or a size can be wrong, which is part of the risk that the plan names. Such a log is the same as one whose order committed.
`volume_orders_that_a_deposed_leader_took_in_format_1_are_dropped` is expected to fail.

**Test.** `blocks_are_not_left_to_be_erased_by_a_list_that_no_server_confirms`.

**Cost.** With `uninformed` servers, a deleted volume's blocks that a disk had yet to erase come back as `recovered-ID`.

Found by: a tester of `restore`.
