# 4064: after a finalize, 0.6.0's command took no snapshot and no backup

**Found by** an independent test of the fix of [2303](2303-a-woken-create-deleted-anothers-snapshot.md). This is its part on snapshots.

**How it showed.** The command failed after half a minute, and blamed the coordinators.

**Cause.** Version 8 refused its orders, with a refusal that it cannot decode and so takes for silence.

**Fix.** `Begin` and `Name` are taken again. The harm of 2303 came from the older command's `Delete`, so the leader refuses that for a named snapshot, unless it is a temporary one. The command has no proofs of a fold, so its `Drop` changes nothing. Each new refusal reaches it as an answer that does not fit, at which it stops and says to use the cluster's release.

**On the way.** A rejection with a text of our own lost: the command heeds one only from a majority, and only the leader decides.

**Cost.** Its `snapshot delete` is refused, as nothing tells that from the clean-up, and so is the end of its `volume flatten`. Behind an older snapshot, each of its exports leaves a line that is listed as deleted, with no space, until the volume's next deletion or export by 0.7.0.

**Test.** `tests/cases/snapshots/finalize_ends_an_older_commands_snapshots.py`, which needs a build of 0.6.0, and the coordinator's `older_tools::tests`.
