# 144: a second plan stranded the disks that the first was applied to

**How it showed.** `apply` said to make the plan again, and then 2 of 3 intact disks could join no plan.

**Cause.** `apply` overwrote the mark that ties a disk to the backup's history.

**Fix.** It first saves that as `map.seen.before-HISTORY`. While the server has not run in the plan's history, a survey shows the saved one, so old and new surveys
both fit. A backup that a plan was applied to is read from its `map.log.before-HISTORY`.

**Test.** `a_plan_that_was_applied_in_part_can_be_made_again`.

**Cost.** A small file for each plan.

**Tried against it.** The first case made its second plan from the first surveys, after the coordinators' disks were lost, and the test above does neither.
`a_second_plan_from_the_first_surveys_takes_the_disks_that_the_first_was_applied_to` does both, and held.

Found by: the review of 317d1f6.
