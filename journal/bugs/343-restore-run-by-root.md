# 343: no server started after root had run `restore`

**How it showed.** The processes ran as a user of their own, as with the package. After `restore apply` as root, each server exited with `cannot write map.seen: Permission denied`.

**Cause.** A file that is made or replaced belongs to the caller.

**Fix.** When root runs a step, it then gives root's files in each tier to that directory's owner, even if the step failed. It follows no link inside, and leaves a file that has two names.
A directory that the step itself makes first goes to the owner of the nearest one that was there.
Taking on the owner's id lost, as that user may be unable to reach the directory, say one that a container mounts.

**Tests.** `a_restore_by_root_leaves_every_file_to_its_directorys_owner` and `a_directory_that_root_makes_in_a_restore_goes_to_its_parents_owner`. They need root.

**Cost.** None. A new directory in one of root's stays root's, as nothing says whose it should be.

Found by: a separate check of the operator's tools.
