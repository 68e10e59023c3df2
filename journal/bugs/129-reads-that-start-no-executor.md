# A PostgreSQL that had lost its volume served old large objects

**How it showed.** An instance was cut off, and moved. The new one overwrote a large object and committed. A session of the old one then
began a transaction and got the old bytes, through libpq's `lo_read` or a procedure's `r := lo_get(...)`.

**Cause.** The lease was checked at an executor's start and at a commit. The fast-path protocol and PL/pgSQL's simple expressions start no
executor, and `FETCH` goes on with an old one. The check also looked only at the tables that a statement names, so it missed a session whose
first use of the volume was a partition that an `INSERT` chose.

**Fix.** The lease is awaited in three places, and at a commit as before:

| where | covers |
|---|---|
| `GetTransactionSnapshot` | Every statement, fast-path call and volatile expression, also in a procedure that began under the lease. |
| `relation_open`, outside the database's own tablespace | A session that comes to the volume after it has taken its snapshot. |
| `ExecutorRun` | `FETCH` and suspended portals. Their snapshot is sound, but does not cover a sequence. |

`ROLLBACK` passes none of these, nor does the checkpointer. A cancel or a termination ends the wait. The other statements that take no snapshot,
such as `SET` and `LOCK`, return no rows of a table, but may still look up a name in an old catalog.

**What lost.** Hooks on utility statements and on function calls need no change to the patch, but a loop in PL/pgSQL passes them only once.
A check at each buffer hit would wait with other buffers locked, where nothing can cancel it.

**Cost.** A reading of the clock at each of those places. The patch has changed, so PostgreSQL must be built from a fresh source.

**Test.** `without_a_lease_every_way_to_read_waits_and_a_rollback_does_not`, in `tests/postgres/outages.rs`, tries nine reads. Seven did not wait before.

A separate check ran 86 kinds of read after a takeover, which all waited, and found [470](470-a-wait-under-locks.md). `pg_relation_size` now waits in an outage too.

Found by: a separate check of the clients.
