# 347: the SQLite extension hung a fork whose handler used a local file

**How it showed.** A C program closed its local database in a `pthread_atfork` handler, or opened one there in the child. After it had loaded the extension, `fork` never returned.

**Cause.** Since the fix of [154](154-sqlite-lost-read-lock.md), each lock of a local file looked for its connection's volumes under the lock that our own fork handler holds.
Handlers that were registered earlier run inside that.

**Fix.** The wrapped files, and the connections that have volumes, are in tables that take no lock. A connection with no volume looks no further.

**Test.** `a_programs_fork_handlers_can_use_a_local_file` hung before. It forks with no volume open, and with one.

**Cost.** The tables never shrink.

**With a volume.** Such a handler still hung if its connection had one. Letting the forking thread through would not do: a handler may wait for another thread that
needs the lock, as a dial does. So no table of the extension has a common lock any more, nor has that of the sockets. Each process has its own list of pools.
What remains of the lock keeps a fork out of one brief step, the making of a socket. That waits for a fork only until it is 250 ms old.

In the child, such a handler runs before ours. Its first call sees that the pid has changed, and does our handler's work.

**Test.** `fork_handlers_from_before_the_load_can_use_volumes_and_wait_for_threads_that_do` hung before. All three handlers close, open and write a volume, on two threads.

**Cost.** A handler that dials takes up to 250 ms longer.

**Still open.** If a fork has taken that long, and then lands between the making of a socket and its entry in the table, the child keeps that socket open.
So it does with an older one whose number the new one took during the fork. The servers then do not see the parent die, and wait out its lease. No answer is wrong.
`a_slow_fork_passes_on_no_socket_that_is_being_opened` shows it, and is expected to fail. Waiting for the fork is the hang above, and until a socket is entered the child cannot tell it from the program's own.
The same window around the first parse of a credential is [closed](362-a-programs-own-fork-handlers.md).

A child also keeps the sockets if its parent's very first connect came during the fork's handlers, since the C library runs no handler that was installed that late.
`a_fork_passes_on_no_socket_of_a_first_call_that_came_during_it` is expected to fail. Installing ours as the library loads would cover C programs, but not Rust's or a `dlopen`, and was not built.

Found by: a separate check of the fix, and the first connect by a separate check of the clients.
