# After a restart on a full XFS, discards hung

**Shown by** restarting both servers on file systems that were full to the last byte, and discarding.

**Cause.** `SEEK_HOLE` shows space that is set aside and unwritten as a hole, so a start asked for its reserve again. A full XFS refuses that even for
space which the file has.

**Fix.** A start lists the file's extents with `FIEMAP`, and nothing asks for space that the file has. tmpfs lists none, but grants such a request.

**Test.** `space_that_is_set_aside_and_never_written_is_no_hole`.

**Tried against it.** Eight restarts on a full XFS, with and without a disk tier. Reads and discards went on.

**Cost.** After a restart the reserve is not filled with zeros ahead of small commits.

Found by: the review of 317d1f6.
