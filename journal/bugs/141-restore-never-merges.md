# 141: a restore never merged

**How it showed.** Two disks had each lost a journal page. After a restore 132 of 2,048 blocks were zeros, though one disk had them.

**Cause and fix.** One disk led, and its partner was made equal to it. The leader now first takes the newest copy of each block from the other holders ([140](140-restore-takes-an-outdated-disk.md)).

**Test.** `two_disks_that_each_lost_a_page_are_merged`.

**Cost.** Such a shard waits for its other holders.

**Tried against it.** An old disk led a shard that had left it, and each of the two later holders had lost a page. That held: `a_restore_takes_the_blocks_that_only_a_third_holder_has`.

**More than six holders.** An entry lists a pair and four former holders, so a seventh was not read. A longer list would change the stored map, and only move the limit.
Now a shard whose list has overflowed asks every server that is not absent, for a merge and for a repair. A restore marks absent the servers that show no shard, so nobody waits for those.
Tests: `a_merge_asks_each_of_nine_holders_and_no_disk_that_was_not_surveyed`, and with real servers `an_accepted_loss_keeps_the_blocks_of_a_holder_that_a_full_list_left_out`.
Cost: until its former holders are released, such a shard's pair keeps a link with every server, and a block counts as lost only once each has answered or stayed away.

Found by: the review of 317d1f6.
