# 199: a restore from a log of 0.2.0 carried out an order that had never committed

**How it showed.** Under 0.2.0 a leader died with `volume delete` in its log alone, and the volume went on taking writes. After a restore from that directory, the servers erased it.
With `volume create`, another volume's blocks showed under the name that had never been given.

**Cause.** Format 1 does not say how far it has committed, so the fix of [149](149-restore-replays-an-uncommitted-order.md) replayed all of it.

**Fix.** An order for a volume names the revision of a committed list. So the last change to the volumes is the one that nothing speaks for, and the replay drops it.
A deposed leader may have taken a later order that fitted its revision by chance. So if any server is `uninformed`, a volume that has blocks and is not listed is also kept, as `recovered-ID`.
In that rare case a name or size can still be wrong, which is part of the risk that the plan names. Such a log is the same as one whose earlier order committed.
This comes of reading the code, and no run has shown it. The expected failure is `two_volume_orders_that_a_deposed_leader_took_in_format_1_are_both_dropped`.

| option | why it lost |
|---|---|
| stop at the snapshot | every volume that was made since would lose its name |
| drop the last change only if it destroys | an id that was given twice would show one volume's blocks under another's name |

**Tests.** `the_last_volume_order_in_format_1_is_dropped_unless_it_is_known_to_have_committed` and `blocks_are_not_left_to_be_erased_by_a_list_that_no_server_confirms`.

**Cost.** A log of 0.2.0 restores as if it were one order older, though that order has usually committed. If it was a `create`, that volume comes back as `recovered-ID`.
With `uninformed` servers, so do a deleted volume's blocks that a disk had yet to erase.

Found by: a tester of `restore`.
