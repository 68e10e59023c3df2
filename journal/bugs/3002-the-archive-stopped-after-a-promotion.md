# 3002: After a promotion or a rollback, the archive stopped for good

- **Found by.** The test that followed 0.6.0's manual as a user would.
- **How it showed.** The next segment's name was in the archive already. A recovery from that gave 10 abandoned rows and none of 200 later ones.
- **Cause.** The instance wrote the same LSNs of the same timeline a second time.
- **Fix.** [A new timeline](../postgresql-a-new-timeline.md).
- **Test.** `tests/cases/run 3002`, and `tests/postgres/branches.rs` for two rollbacks to one snapshot.
- **Cost.** The first start after going back is an archive recovery, and copies one segment.
