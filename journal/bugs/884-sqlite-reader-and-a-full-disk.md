# 884: A query failed as a disk filled

**How it showed.** It got `SQLITE_FULL`.

**Cause.** Only a lost lock led to a snapshot, and not one that could not be renewed.

**Fix.** Both do.

**Test.** None in the repository yet.

Found by an independent review of 0.4.0, whose case is listed under this number.
