# A coordinator could vote without an entry that its earlier process had committed

**How it showed.** By reading, and then in the coordinators' simulator. One of three was recovering, and a second was replaced while its earlier process still ran and committed with the third.
The replacement began to vote with a log that lacked the last of those entries. With the one that recovered, it could have made a majority without them.

**Cause.** With no majority to catch up from, it compared all logs first, and only then had every peer turn from the earlier process. That one could commit in between.
The path that [412](412-a-leader-on-a-slow-link.md) added had the right order, but only when the others were a majority.

**Fix.** The logs count only if they were compared after the same processes had all turned to this one.

**Test.** `a_replacement_with_no_leader_has_all_that_the_process_before_it_committed`.

**Cost.** A start with no leader takes one more round of questions.

Found by: a question about a frozen process.
