# 4106: A copy in another cluster can begin a timeline that the original has used

- **Found by.** The work on [4104](4104-a-crash-in-the-first-start-skips-a-timeline.md), of which it is the rest.
- **How it shows.** With no `restore_command`, an instance is exported and rolled back, and the export is imported in another cluster. Both begin timeline 2.
- **Cause.** That cluster has only the image, which is the same whatever the original did later. A standby on files that is promoted tells no cluster either, and one that has not gone back [passes no number](4350-a-passed-timeline-cut-a-recovery-short.md). Stock PostgreSQL has the same limit.
  Coordinators of version 7 keep no timelines, so until the finalize it can happen within one cluster too.
- **Fix.** None is known. Two sides that share nothing can differ only by chance or by the clock, which takes numbers that lie far apart.
  But PostgreSQL's standbys fetch a history for each number in between, and its recovery to `latest` stops looking at the first that is missing. It would then end in the abandoned history with no error.
  A primary cannot catch the collision, as a standby never shows it its history.
- **Test.** `tests/cases/run 4106`, which is expected to fail.
