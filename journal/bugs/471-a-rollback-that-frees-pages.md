# A rollback that frees pages waits in an outage

**How it showed.** With all servers frozen, `ROLLBACK` after `CREATE TABLE`, `CREATE INDEX` or `TRUNCATE` waited until they returned, and could not be cancelled.
The manual said that it goes through, and now names the exception.

**Cause.** The abort unlinks the new relation. `volume_unlink` checks the directory and frees the extents, and both can need the agent and the volume.

**Left open.** No fix was tried, as neither short one is safe. Skipping the call loses those extents for good, since nothing looks for forks that have no file.
Not waiting for it lets the backend go on while the request holds one of the channel's slots, and nobody would collect the reply. A fix needs a queue of forks
to free, which outlasts a crash and comes before any reuse of the relation's number.

**Cost.** The session and its locks stay until the servers return. No answer is wrong.

**Test.** `a_new_table_is_rolled_back_without_a_lease`, in `tests/postgres/waits.rs`, is expected to fail.

Found by: a separate check.

**Later.** It is fixed: see [waits that end](../postgresql-waits.md).
