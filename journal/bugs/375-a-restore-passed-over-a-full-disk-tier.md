# 375: `restore apply` passed over a full disk tier

**How it showed.** The disk tier had no free inode, or was full and had no reserve. The command exited 0, and the server then refused to start, as its files were of two histories.

**Cause.** A full disk is no error when `identity.toml` only repeats another file. But a start refuses a disk tier that names another history.

**Fix.** Changing a disk tier's history fails on a full disk, and names the file. The same command finishes once there is room.

**Test.** `a_restore_fails_on_a_full_disk_tier_and_is_finished_once_that_has_room` failed before.

**Cost.** None.

Found by: a separate check of the operator's tools.
