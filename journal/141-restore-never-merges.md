# 141: a restore never merged

**How it showed.** Two disks had each lost a journal page. After a restore 132 of 2,048 blocks were zeros, though one disk had them.

**Cause and fix.** One disk led, and its partner was made equal to it. The leader now first takes the newest copy of each block from the other holders ([140](140-restore-takes-an-outdated-disk.md)).

**Test.** `two_disks_that_each_lost_a_page_are_merged`.

**Cost.** Such a shard waits for its other holders.

**Tried against it.** An old disk led a shard that had left it, and each of the two later holders had lost a page. That held: `a_restore_takes_the_blocks_that_only_a_third_holder_has`.

**Still open.** An entry lists six holders of a shard, so a seventh is not read. More would change the stored map, and was not tried. The one that was left out was the sixth furthest, and is now the most outdated (`a_merge_leaves_out_only_the_most_outdated`). `a_merge_asks_each_of_seven_holders` shows it, as an expected failure.
