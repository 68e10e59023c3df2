# A noted loss made the right disk of no use

**How it showed.** By reading. Flash holds a shard's blocks while the disk behind it may be an older one, until a mark begins a resync. A server that learns of a lost write notes it with a mark too.
The shard then stayed incomplete when the right disk was back, so `accept-loss` could give up more than that write.

**Fix.** A mark that only raises the known loss leaves the shard held.

**Test.** `a_loss_that_is_noted_on_an_older_disk_is_no_resync` fails without the fix. On real processes, with the partner's disk emptied, 88 to 153 of 4,096 blocks went back after `accept-loss` without it, and none with it, in four runs each.

**Cost.** None.

Found by: a separate check of the core, by reading.
