# With several lanes, a queue of writes still passed for a slow disk

**Shown by** three equal disks of 600 operations a second, with 2,048 writes in flight to one pair and 20 a second to the others. With eight lanes there were 35 changes of members in 20 s, and with one lane none. No call failed.

**Cause.** The fix for [442](442-a-queue-of-writes.md) went by each lane alone, in two ways.
A lane that linked only with the idle server had no partner with as long a queue. And all lanes' writes are in one line, so a lane with few saw no progress until the whole line had been written, and took the disk for hung.

**Fix.** The lanes' reports carry what their partners show of the disk's commits. While it keeps pace with those, a commit of any lane's blocks is progress for all.
The case then made no change of members. With only the first half it made 32. Each is one run on a busy machine.

**Tests.** `a_lane_that_hears_only_an_idle_partner_goes_by_the_partners_of_the_other_lanes` and `a_write_that_waits_behind_other_lanes_commits_shows_no_hung_disk_until_those_stop`.

**Cost.** A server with several lanes now stays where one with a single lane did, also in [448](448-slow-syncs-excuse-a-slow-disk.md). The few other writes wait behind the queue: their median rose from 45 ms to 2.9 s, as it is with one lane.

Found by: a review of the fix for 448.
