# 347: the SQLite extension hung a fork whose handler used a local file

**How it showed.** A C program closed its local database in a `pthread_atfork` handler, or opened one there in the child. After it had loaded the extension, `fork` never returned.

**Cause.** Since the fix of [154](154-sqlite-lost-read-lock.md), each lock of a local file looked for its connection's volumes under the lock that our own fork handler holds.
Handlers that were registered earlier run inside that.

**Fix.** The wrapped files, and the connections that have volumes, are in tables that take no lock. A connection with no volume looks no further.

**Test.** `a_programs_fork_handlers_can_use_a_local_file` hung before. It forks with no volume open, and with one.

**Cost.** The tables never shrink.

**Still open.** Such a handler hangs if its connection has a volume: to close it, to open it, or to write a file that is attached to it. 317d1f6 could do the last.
No fix was tried. Letting the forking thread through is not enough: a handler may wait for another thread that needs the lock, and in the child it runs before the parent's sockets are taken away.
`a_fork_handler_from_before_the_load_can_close_a_volume` is expected to fail.

Found by: a tester of the fix.
