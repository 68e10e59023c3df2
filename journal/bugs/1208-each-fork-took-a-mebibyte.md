# 1208: Each fork took 1 MiB of the volume

- **Found by.** The same trial as [1205](1205-a-slot-that-filled-the-disks.md).
- **How it showed.** 3,006 tables of one row filled 10 GiB.
- **Cause.** The table gave the volume out only in extents.
- **Fix.** [Cells of 32 KiB.](../postgresql-cells.md)
- **Test.** `space::small_tables_share_extents…`, whose volume could not even take a new instance before.
