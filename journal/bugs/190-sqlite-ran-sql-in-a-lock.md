# 190: before SQLite 3.39, the extension ran SQL inside a lock

**How it showed.** With 3.35 and 3.37, and no fault: a busy timeout never ended. `.restore` failed, or reported an error after it had committed.
A `COMMIT` that met a reader could lose its transaction. After a `.restore`, a read could miss a committed row.

**Cause.** The fix of [152](152-sqlite-two-databases.md) lists the connection's databases. With no `sqlite3_db_name`, it ran `PRAGMA database_list` inside `xLock` and `FCNTL_SYNC`.
Any statement restarts the busy handler's count. This one also loads the schema, and the end of that commits, unlocks or rolls back the outer transaction.

**Fix.** No SQL is run there. Before 3.39, the names are read from the connection's own array, whose place is the same in 3.34 to 3.38.
If the field before it is not the connection's mutex, the layout is taken to be another, and commits are refused. An authorizer no longer matters.
`FCNTL_PDB` would not do: it gives no names, and nothing for a database in memory or in another VFS.

**Test.** `on_an_older_sqlite_two_databases_are_refused_and_no_sql_is_run_to_find_them` tells the extension that the system's SQLite is 3.38. It failed before.
The cases above were run again with the shells of 3.35.5, 3.36.0, 3.37.1 and 3.38.5, and pass. 3.34.1 was not run.

**Cost.** It rests on a private layout, though only of releases that no longer change.

Found by: a separate check of the fix.
