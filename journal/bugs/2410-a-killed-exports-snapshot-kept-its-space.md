# 2410: a killed export's snapshot kept its space

**Found by** an independent test of backups in 0.6.0.

**How it showed.** The volume had an older snapshot. 77 s after the kill, the export's was listed as `deleted` and still took 16 MiB.

**Cause.** The coordinators delete a temporary snapshot that no tool reads. But only a tool folded, so its blocks stayed until the volume's next deletion.

**Fix.** Each lane folds such a snapshot in the shards that it leads, one page at a tick, with the steps that a tool would ask for. It begins 5 s after it hears of the deletion, and walks again each hour for the shards that changed hands.
A tool's step names a term from a map that shows the deletion. A lane has no such map, so it steps only under a lease, which after 5 s was asked for since the deletion.

The line stays in the map, as only a tool gathers the proofs that drop it. So each export and round first drops those of its volume, and a command that dies again and again cannot fill the list.

| option | why it lost |
|---|---|
| The leading coordinator drives the fold | Coordinators dial no server, and have no operator's rights there |
| Lanes fold every deleted snapshot | An operator whose `snapshot delete` was killed knows of it, and runs it again |

**Tests.** `backups/killed_export_keeps_its_space.py`, and `a_killed_exports_snapshot_frees_its_space_beside_an_older_one` in `tests/snapshots`.

**Cost.** A lane frees at most 64 blocks a tick, or 20 MiB a second. An export and a round read the list of volumes once more.
