# 1077: a leader whose disk hung kept the lead

**Found by** a check of clients' records under faults. 0.4.0 has it too.

**How it showed.** `status` found no leader, and said that every call waits, while all were served.

**Cause.** A leader resigned only if its disk held a commit up, and two followers commit without it. But `status` counts a coordinator with a hung disk in no majority.

**Fix.** Once its disk counts as hung, it goes by what it has stored itself. It also warns once, and not every second.

**Test.** `so_does_one_whose_followers_commit_without_it`.

**Cost.** One change of leader, about 5 s into the hang. `status` can miss the leader for the second before that.
