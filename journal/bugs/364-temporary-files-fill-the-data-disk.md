# Temporary files on a full disk kept PostgreSQL from starting

**How it showed.** A query's temporary files filled the data directory's disk, and PostgreSQL was stopped at once. It did not start again, though one
without a volume does.

**Cause.** The agent writes `onecopy_stamp` as it starts, and the postmaster removes temporary files only later.

**Fix.** If that first stamp fails on a file, the agent removes temporary files and temporary relations in every tablespace, and tries once more. By then it has
the directory's lock and the volume, and no backend runs.

**What lost.** Calling PostgreSQL's own removal before the agent starts is shorter, but a start that is then refused would have removed the files of an instance
that still runs in that directory. Removing them at each of the agent's starts would ignore `remove_temp_files_after_crash = off` after every crash.

**Cost.** That setting is ignored when the stamp cannot be written. The agent knows how PostgreSQL names these files.

**Test.** `a_start_that_cannot_write_its_stamp_removes_temporary_files_and_nothing_else`, in `tests/postgres/directories.rs`. It mounts no disk, so its obstacle
outlasts the second try. The separate check's case, on a full tmpfs, covers that try, and is not in CI.

Found by: a separate check.

## Left open

A local table, logged or not, can fill that disk too, and the agent may not remove it. PostgreSQL then does not start, even after a clean stop, until a few KiB
are freed there. One without a volume starts. The stamp is saved through a new file, so a fix needs space that is reserved for it. None has been tried.
`a_start_needs_no_new_file_for_its_stamp` is expected to fail. It too puts a directory in the draft's place, and fills no disk.
