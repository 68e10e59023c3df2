# 4331: while shards moved, each round of a volume with a clone left a snapshot

- **Found by.** An independent test.
- **How it showed.** With a server added and not yet started, 20 of 20 rounds left a line, and each later round walked them all again.
- **Cause.** The fix of [4044](4044-a-fold-without-a-mirror-cost-a-clone.md) kept a deleted snapshot while any disk might have missed its fold. Only for a lost mirror does the map say since when, so in a move it kept them all.
- **Fix.** It waits only for a lost mirror. In a move, two disks are in sync and have both folded.
- **Test.** `tests/cases/run 4331`.
- **Cost.** If both of those disks are then lost, and the loss is accepted, a third copy from the move may lack some of a clone's blocks. Keeping that too would need a time for each move in the map.
