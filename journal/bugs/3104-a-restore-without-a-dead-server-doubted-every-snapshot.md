# 3104: a restore without a dead server made every snapshot doubtful

**Found by** an independent test of restores in 0.6.0.

**How it showed.** A server had died before the backup, or was added and never started. No disk was merged and the plan had the latest map, yet no snapshot could be read afterwards.

**Cause.** Every shard that names a missing server counts as doubtful, and one such shard doubted all snapshots.

**Fix.** Such a shard spoils no snapshot if all of this holds:

- The missing server is not in its in-sync set, and a whole disk of that set has the entry's term.
- No surveyed disk has proposed the missing server since. A primary stores a nominee before it proposes one, and a survey now has that record.
- That disk has the cut of every named snapshot, and no cut that the list lacks. This covers the one way past the set, an accepted loss that the plan has not heard of.

The plan still lists the shard as doubtful, and needs `--accept-data-loss`.

**What lost.** The cuts alone seemed enough, as a whole disk is a prefix of the shard's history. But a deposed primary may hear from a partner that a snapshot was dropped, and free blocks that were handed over only elsewhere.

**Tests.** `recovery/restore_without_a_dead_server_spoils_every_snapshot.py` in both forms, and `a_missing_server_spoils_the_snapshots_only_if_it_may_have_gone_on_alone`.

**Cost.** One more field in a survey. With a survey of an earlier release, the snapshots are doubted as before.
