# 2504: Dropping 1,000 small partitions stalled other sessions' commits for 30 s

- **Found by.** The test of 0.6.0's PostgreSQL on real processes.
- **How it showed.** An INSERT waited 29 to 37 s after the DROP.
- **Cause.** The table writes a list whenever the next change is in another. The partitions had grown side by side, so each of a fork's cells was in another list.
- **Fix.** Changes are sorted so that all forks take their steps from list to list together. Each fork's own order stays, so a crash still leaves no gap.
- **Test.** `tests/cases/run 2504`, and `forks_that_grew_side_by_side_are_freed_in_few_writes_and_each_from_its_end`, which allows 100 writes for 12,000 cells.
