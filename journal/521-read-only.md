# Read-only credentials, in NBD and SQLite

**How it showed.** A trim of empty blocks succeeded on a read-only export.

**Cause.** The gateway skips blocks of zeros, so no server was asked for a write that it could refuse.

**Fix.** The gateway itself refuses every request that writes, if the export is read-only.

**Test.** `a_read_only_export_refuses_to_clear_even_empty_blocks`, in `tests/nbd.rs`.

**Left.** SQLite's shared lock is a write to the control block, so a `SELECT` needs a credential that may write, and room on the disk. A reader without an entry
would have to check after each page that no writer has come, and fail if one has. That is a second kind of lock, and was not built.

Found by: a script that used a read-only credential.
