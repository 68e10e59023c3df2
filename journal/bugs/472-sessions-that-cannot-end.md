# Sessions that cannot end in an outage

**How it showed.** With all servers frozen, 20 logins to a database on the volume gave up, and kept their backends. That used up `max_connections`, so a local
database refused logins too. `pg_terminate_backend` did not end a session that had a temporary table.

**Cause.** By a reading of the code: a login reads its database's catalogs and commits, and neither wait looks at the client's socket. A session that ends drops its
temporary tables from those catalogs, and that commit waits for the stamp, with interrupts held off.

**Left open.** No fix was tried. Dropping the commit's wait for the lease is not enough, as both can also wait in a call on the agent, for a page or for the stamp.
Such a call cannot be given up while the agent may still use its slot. The wait for the stamp is what keeps a directory without that commit from fitting the volume.

**Cost.** The slots stay taken until the servers return. No answer is wrong.

**Test.** `a_session_with_a_temporary_table_is_terminated_without_a_lease`, in `tests/postgres/waits.rs`, is expected to fail. The logins have no test, as a slow
host could end one before it takes a slot.

Found by: a separate check.

**Later.** It is fixed: see [waits that end](../postgresql-waits.md).
