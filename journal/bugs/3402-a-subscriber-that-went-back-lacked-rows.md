# 3402: A subscriber whose volume had gone back silently lacked rows

- **Found by.** The review of 0.6.0's code.
- **How it showed.** By reading: its publisher's slot had passed the undone rows, and went on from there.
- **Cause.** A publisher starts at the later of the position that it is asked for and the one that was confirmed.
- **Fix.** If `pg_subscription` has any page, the start that begins [a new timeline](../postgresql-a-new-timeline.md) sets `max_logical_replication_workers = 0`, and warns.
- **Test.** `a_subscriber_that_went_back_applies_nothing_until_it_is_told_to` in `tests/postgres/branches.rs`.
- **Cost.** A subscription that was dropped counts too, until the catalog is truncated. Turning them on again takes a restart.
