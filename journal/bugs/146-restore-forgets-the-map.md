# 146, 147, 203: a restore forgot names, unfinished work and revocations

**How it showed.** A name that had passed to a new volume showed the old one. The blocks that a shrink had cut off returned, and an unfinished import
exported with exit 0. A revoked administrator deleted a volume.

**Cause.** Only the coordinators stored the map, so the plan guessed the volumes from their blocks, and kept the backup's revocations.

**Fix.** Each server keeps what it last knew in `map.known`, synced before it acts on a change to the volumes, and a survey carries it. The plan takes the newest
of each part and all revocations, and leaves a shrink or an import unfinished. It guesses only if a disk has seen a later map than the backup's and has no such file,
and then names the risk and needs `--accept-data-loss`.

Blocks past a volume's end count as cut off, unless a server is missing and a mirror holds blocks past the size that it knew.

Going by the servers would close an import whose end only the coordinators knew of. So a primary turns away a node with a later list of volumes while it takes the volume
for unfinished, and `volume import` reads a block before it reports success.

**Tests.** `an_import_is_neither_used_nor_reported_done_until_a_server_knows_that_it_is`,
`a_restore_keeps_names_revocations_and_unfinished_work_from_after_the_backup`, `a_backup_that_has_run_lends_no_new_name_to_a_lost_volume`
and `tests/history/random_restores.rs`.

**What lost.** A file that is replaced at each change needs room, which a full disk lacks just when a volume is deleted.

**Cost.** A new file, and one more sync on each server for a change to the volumes, the servers or the revocations. A volume that was made after the backup keeps
its name, where it used to become `recovered-ID`. An import waits for a primary that has not heard the latest list of volumes.

**Tried against it.** The first case was run again on real processes, and held.

Found by: the review of 317d1f6.
