# 884: A query failed as a disk filled

**How it showed.** It got `SQLITE_FULL`.

**Cause.** Only a lost lock led to a snapshot, and not one that could not be renewed.

**Fix.** Both do.

**Test.** `a_reader_goes_on_though_full_disks_keep_it_from_renewing_its_lock`, which fails with 0.4.0's library.

Found by an independent review of 0.4.0, whose case is listed under this number.
