# 832: A host that was lost in a promotion spoilt the archive

- **Found by.** An independent review of 0.4.0, case postgres/pg_host_lost_in_promotion_spoils_the_archive.py and
  postgres/pg_host_lost_in_promotion_cannot_be_promoted.py and postgres/pg_promotion_in_an_outage_spoils_the_archive.py.
- **How it showed.** It ran on timeline 1 and archived history 2, so later backups did not recover.
- **Cause.** The history and its `.ready` were stored before the long copy of the new timeline's first file.
- **Fix.** The copy comes first, while the instance is still a standby. The history becomes due for the archive only once the new timeline has a
  record on the volume, and a start that replays the switch makes it due again.
- **Test.** `tests/cases/run 832`.
- **Cost.** None.
- **Left.** As on files, a loss between the history and that record leaves a primary on the old timeline. Its history is not archived.
