# A restore carried out an order that had never committed

A leader died with `volume delete` in its log alone, and the others went on. A restore from its directory erased the volume, and named no risk.

The plan replayed the backup's whole log. It now stops at the last entry that the backup notes as committed, or that a surveyed server has seen. Revocations count wherever they stand.
Format 1 does not say how far it has committed: see [199](199-restore-replays-an-uncommitted-order-of-format-1.md).

Test: `an_order_in_a_backup_counts_only_if_it_is_known_to_have_committed`. Cost: an order from the backup's last moment that no server heard of is dropped, as by a slightly older backup.

Found by: a separate check of the operator's tools.
