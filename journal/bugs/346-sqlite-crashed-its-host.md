# 346: the SQLite extension crashed programs that used local files

**How it showed.** After the fix of [154](154-sqlite-lost-read-lock.md), a process that had loaded the extension died of `SIGSEGV` with no volume open. One had an APSW VFS on top of
`unix` and a WAL. Another had two copies of SQLite, Python's and APSW's, and both had loaded the extension.

**Cause.** The wrapper found a WAL's database with `sqlite3_database_file_object`, which reads the memory before a name that a VFS may have copied. It also kept one `xOpen`
and one table of SQLite's functions for the whole process. A review found a third crash: a file's state lay behind its methods, which a VFS may copy.

**Fix.**

- A file is wrapped only while a volume is open, and unwrapped as soon as SQLite names a connection that has none.
- The methods are static, and the state is in a table by the file's address. A file that is not in it is only passed on.
- A WAL is tied to its database by the path. Of the connections at that path, the one with the write lock is committing.
- The original `xOpen` is taken from `unix-none`, as a program may register its own VFS as `unix`.
- For each further SQLite, the library copies itself to a file in memory and loads that. So volumes work through all of them.

| option | against |
|---|---|
| Refuse the second SQLite | programs that loaded it twice used to work |
| A table of functions for each SQLite | the bindings have only a global one |
| `dlmopen` | it loads a second libc, whose fork handlers the program's `fork` does not run |

These three were judged, and not built.

**Tests.** The first three in `tests/sqlite/hosts.rs` died of `SIGSEGV` before. The separate check's three APSW programs now exit with 0.

**Cost.** Each further SQLite costs a copy of the library in memory and a descriptor, has its own pools, and needs `/proc`. If the copy fails, that load is refused with the cause.
A shared cache that a connection with no volume opened is not wrapped.

Found by: a separate check of the fix.
