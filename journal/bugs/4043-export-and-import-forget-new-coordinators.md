# 4043: a running export or import failed at its last step after the coordinators were replaced

**Found by** an independent test at the start of 0.7.0.

**How it showed.** An export or import ran through a slow pipe while the three coordinators were replaced one at a time. Its node followed them and moved every block. Then it exited 1: "no majority of the coordinators answers". With two of three replaced it succeeded.

**Cause.** It is [889](889-moved-coordinators.md)'s mistake in two more commands. Their calls to the coordinators began from the file as it was at the start, and were idle during the copy.

**Fix.** Every call after the copy takes the coordinators that the command's node knows.

**Test.** `backups/export_and_import_forget_new_coordinators.py`, for both commands. **Cost:** one more connection to the coordinators.

**What is left,** by reading. A long rollback or round has the same idle connection, but keeps its work, and finishes when it is run again.
An import was once seen to end with "is imported, but no server has confirmed that" after `update-servers`, as its last step takes the servers from the old file. That has no script.
