# PostgreSQL's checks of directories waited behind stuck reads

**How it showed.** Two of three servers froze, and 250 sessions scanned tables. A new session's query of a table in `shared_buffers` then hung, and
`statement_timeout` did not end it. It went on once the servers were back.

**Cause.** The check that [189](189-sizes-from-an-older-directory.md) added took its slot from the pool that the waiting reads had filled.

**Fix.** Checks have 64 slots of their own. They never wait for the volume, so those come free.

**Test.** `reads_and_writes_that_pile_up_leave_room_for_checks` in `integrations/postgres/channel/tests/letters.rs`.

**Cost.** Reads and the other requests of that pool have 960 slots instead of 1,024.

Found by: a separate check of the fix.
