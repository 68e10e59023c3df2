# 3003: A forgotten synchronous standby confirmed commits that it never applied

- **Found by.** The test that followed 0.6.0's manual as a user would.
- **How it showed.** After a rollback it reconnected and confirmed 100 commits. Promoted, it had none of them.
- **Cause.** The instance wrote the same LSNs of the same timeline a second time. The standby was past those, in the abandoned history.
- **Fix.** [A new timeline](../postgresql-a-new-timeline.md), and a sender refuses a standby that has replayed past the end of the timeline that it streams.
- **Test.** `tests/cases/run 3003`, and `tests/postgres/branches.rs`.
- **What failed on the way.** The new timeline alone left the case failing. A standby asks for its segment from the start, which is before the fork if both are in one segment.
  PostgreSQL then streams the old timeline up to the fork, and takes the standby's replayed position for a confirmation, at each reconnection. The sender's code for that is stock PostgreSQL's.
- **Cost.** Commits wait until a synchronous standby has been made anew.
