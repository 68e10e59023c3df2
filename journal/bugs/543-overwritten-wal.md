# 543: Overwritten WAL reached archives, standbys and backups

- **Found by.** The review in [Files that are lost](../postgresql-lost-files.md).
- **How it showed.** A segment was overwritten after the volume had it, and was archived as it was.
- **Cause.** Pages of WAL had a checksum only until they were stored. A backup read `pg_control` from its file, and mappings were only checked to exist.
- **Fix.** The agent keeps a seal for each page of stored WAL, which a start takes from the log. A sender and a backup check the very bytes that they pass on.
  The archiver checks the file before and after its command, so a bad copy never counts as done. A mismatch restarts the instance, which mends the file.
  Readers that decode records need nothing, as those have checksums. A backup takes `pg_control` from memory, and mappings are checked by the page, like SLRUs.
  A start also mends segments from before a `move` that lie before the redo point (872 a).
- **Rejected.** A private copy for the archive's command: some commands look beside `%p`. Reading each range from the volume: a trip to the servers for each message.
- **Found on the way.** `pg_basebackup -X fetch` read its WAL from the last relation that it had sent, and failed at that one's end. It has its own bytes now.
- **Test.** tests/postgres/overwritten_wal.rs.
- **Cost.** 1 MiB of the agent's memory for each GiB of WAL. The archiver reads each segment twice more, and a sender that is behind the WAL's buffers asks the agent once for each message. Not timed.
- **Left.** A command that ran during the damage may have archived it; the log says so. A standby has no checksum of WAL between receiving and storing it, though its replay does notice.
  A standby that passes on a segment from an archive, in which a torn record was replaced, may restart once for nothing (read, not run).
