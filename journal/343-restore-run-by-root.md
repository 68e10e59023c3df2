# 343: no server started after root had run `restore`

**How it showed.** The processes ran as a user of their own, as with the package. After `restore apply` as root, each server exited with `cannot write map.seen: Permission denied`.

**Cause.** A file that is made or replaced belongs to the caller.

**Fix.** When root runs a step, it then gives root's files in each tier to that directory's owner, even if the step failed. It follows no link inside, and leaves a file that has two names.
Taking on the owner's id lost, as that user may be unable to reach the directory, say one that a container mounts.

**Test.** `a_restore_by_root_leaves_every_file_to_its_directorys_owner`. It needs root.

**Cost.** None. A coordinator's directory that `apply` itself makes is still root's, as nothing says whose it should be.

Found by: a tester of the operator's tools.
