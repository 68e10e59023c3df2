# 2303: a woken `snapshot create` deleted the snapshot that another had reported

**Found by** an independent test of 0.6.0.

**How it showed.** One command stalled after its first order, and the operator ran it again. One of the two reported the snapshot, and the other deleted it 30 s later.

**Cause.** A command found its own snapshot by name in a second call, and cleaned up with `Delete`, which also takes a named one.

**Fix.** `BeginSnapshots` answers with the ids, and a command cleans up only with `GiveUp`. The order leaves one receipt for each volume, as each takes a revision. So the log needs no new format, and snapshots go on before an upgrade is finalized.

**Cost.** At first a command of 0.6.0 took no snapshot from version 8 on, and the new one needed new coordinators. [4062](4062-no-snapshot-with-older-coordinators.md) and [4064](4064-a-finalize-ended-older-backups.md) undid both.

**Test.** `tests/cases/snapshots/a_woken_create_deletes_another_commands_snapshot.py`, and the map's `a_group_is_begun_and_named_whole_or_not_at_all`.
