# A hung write of `map.seen` went unseen

**Shown by** hanging the writes of that one file. The server stayed in sync and `healthy`. When its partner was killed it could not take over, since each change of the map waits for that write.

**Cause.** Only the store's work was timed.

**Fix.** The age of such a write counts as the disk's lag. So after 2.25 s each partner whose own disk is prompt drops the server. A lane that is then in sync nowhere falls silent as with any hung disk,
so `status` says `disk-hung`, and its shards get another mirror in time.

**Option that lost.** Falling silent at once would stop a shard whose two servers both have slow syncs. As lag, it takes a healthy partner in sync to act on it, so no last copy stops.

**Tests.** `a_server_whose_record_of_the_map_hangs_leaves_service_and_comes_back` stops the thread in its sync. `a_last_copy_stays_in_service_while_its_record_of_the_map_hangs` and
`a_record_of_the_map_that_hangs_silences_no_lane_that_is_in_sync` guard the other side. In the case, `status` now says `degraded` before the kill. Its calls still fail after it, as both servers of the shard have then failed.

**Cost.** One write of that file that takes over 2.25 s costs a resync.

Found by: the review of 317d1f6.
