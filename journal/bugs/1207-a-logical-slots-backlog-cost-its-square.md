# 1207: A logical slot's backlog cost its square

- **Found by.** The same trial as [1205](1205-a-slot-that-filled-the-disks.md).
- **How it showed.** One poll took 67 s, against 5 on files.
- **Cause.** Decoding leaves a snapshot's file for each record of running transactions, and saves its slot at each when it reads them again. Each save listed all those files and `pg_wal`, and stored that listing.
- **Fix.** [A slot's save looks only at the slots](../postgresql-what-is-only-kept.md#a-slots-save), and a skeleton has only the snapshots that they start from.
- **Test.** `slots::of_a_logical_slots_snapshots_only_the_one_that_it_starts_from_is_stored`.
