# 1206: A start read all the WAL that slots keep

- **Found by.** The same trial as [1205](1205-a-slot-that-filled-the-disks.md).
- **How it showed.** Sessions were back after 14 s with 2.5 GiB kept, against 0.1 s on files.
- **Cause.** A start compared every piece of the log with its file, and made its seals. Then PostgreSQL flushed all those files, which commits had left unflushed.
- **Fix.** [That WAL is fetched when it is opened](../postgresql-what-is-only-kept.md#a-start), and the flush passes over it.
- **Test.** `slots::a_start_leaves_kept_wal_on_the_volume_until_it_is_read_and_a_drop_frees_it`, which finds the file empty after the start.
