# A lane that woke in its stand-in used up a compaction's room

**Shown by** reading the fix of [314](314-hung-lanes-and-cgroups.md). In a test on a full disk, a lane then hung again and again, and stirred before each stand-in was through.
The compaction ran out of room, and did not end though every lane ran again.

**Cause.** Each stand-in began at the start of the lane's index, and the lane went on from its own last step. A full disk keeps room to repeat the index only once.

**Fix.** The compaction keeps one cursor for the turn, which the lane and its stand-ins both move. So a stand-in takes the shards in the index's order, and skips those before the cursor.
A repeated stripe stays true whoever added it, as each later change has its own entry.

Pausing a stand-in on a full disk lost on paper: discards that free nothing would use up the same room while the compaction waits.

**Tests.** `a_compaction_on_a_full_disk_ends_though_a_lane_wakes_late_in_each_stand_in` fails without the fix.
`a_lane_with_two_shards_and_its_stand_ins_go_on_from_each_others_work` fails if a stand-in takes the shards in the other order.

**Cost.** A lane takes the store's lock once more in each step. A shard's state and its kept versions can still be repeated more than once, and so can the rest of the step that a lane hung in.

Found by: a separate check of the fix.
