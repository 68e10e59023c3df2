# SQLite's connections shared the first one's credential

**How it showed.** A connection with a read-only credential wrote, while the process had a writer's connection open.

**Cause.** The process kept one client for each cluster.

**Fix.** It keeps one for each cluster and credential.

**Test.** `a_connection_does_not_borrow_the_credential_of_another`, in `tests/sqlite`.

**Cost.** Each connection reads its credential as it opens, and each credential has a pool of its own.

Found by: a separate check of the clients.
