# 164: `--no-disk-is-a-copy` hid a fork of the original disks

The coordinators were put back from a backup. Most servers refused them, but one that had been away took the old map. In a later restore its disk, with a higher term, erased the others' writes.
The flag was truthfully given, and cleared `superseded`.

The flag now clears that risk only where nothing points to a fork. These keep it, and so do the signs of [165](165-a-forks-list-of-volumes.md):

- A disk entered a new epoch at a position that another had already passed in the old one.
- A disk led a shard alone, and one of another epoch has a later term.

The plan then needs `--accept-data-loss`, and says to leave the forked disk out. Keeping `superseded` whatever the flag says lost: any server that was down over a start of the coordinators would need both flags.

Test: `a_disk_that_ran_under_coordinators_who_were_set_back_is_a_risk_though_it_is_no_copy`. Cost: a disk that was declared lost while it led alone is named too.

Found by: a separate check of the operator's tools.
