# 1660: A table that had filled the disks could not be dropped

- **Found by.** The fix of [1205](1205-a-slot-that-filled-the-disks.md), which freed only WAL.
- **How it showed.** A load filled the servers' disks, and PostgreSQL restarted every 5 s. A start discarded the spare WAL, the load took that room, and from then on each recovery was refused a write.
- **Cause.** `DROP TABLE` needs a recovery first. That writes the pages that were only in `shared_buffers`, and the WAL that was only local. On files a page has its space from the moment that the file grows.
- **Fix.** [A reserve of old WAL](../postgresql-what-is-only-kept.md#a-table), which only a start with `default_transaction_read_only` discards. No stored format changes.
- **Test.** `tests/cases/run 1660`.

## An independent test

Twice the disks filled beside a second writer, which made rows and small tables. The read-only start was then killed twice after 1 to 3 s, and the host lost once. One more start was enough each time.
Every acknowledged commit was there and whole, also those of the table that had filled the disks, and again after the `DROP` and another lost host. By reading, that start discards only pages that every start cuts off.

## What is left

The reserve is WAL that checkpoints have removed. So an instance has none until it has written that much, when it is new or has just spent its reserve. `young` is the expected failure.
It is also too small if the volume is under 32 times its size, or if much more WAL than pages was only local. And another volume's writer can take the room.
An instance whose settings have `default_transaction_read_only` on keeps no reserve.
