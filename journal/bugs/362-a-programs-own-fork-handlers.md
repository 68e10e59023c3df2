# 362: a program's own fork handlers deadlocked with the library's

**How it showed.** A C program took its mutex in a `pthread_atfork` handler, and another thread called the library under that mutex. Once a server was killed, the fork and the call hung for good.
A handler that connected anew in the child hung too.

**Cause.** Handlers that are older than ours run inside ours, which held the lock that a dial needs.

**Fix.** That of [347](347-sqlite-hung-a-fork.md): a dial waits for a fork only until that is 250 ms old. The three cases of the report then ended.
But a slower fork could now land within the first parse of a credential, whose lock the child inherited, as in [323](323-fork-during-first-connect.md).
That lock guards a table of parsers for certificates' extensions, which we never needed. They are now left as bytes, and loading a credential no longer waits for a fork.

**Considered.** Installing our handlers as the library loads. That does not cover `dlopen`.

**Tests.** `a_programs_fork_handlers_can_connect_and_wait_for_a_thread_that_does` hangs with the library of 01ee0fc.
`a_child_that_was_forked_during_the_first_connect_can_connect` now forks within the parse, and hangs with the table.

**Cost.** None beyond 347's, which also has what is left.

**What failed.** A connect in a child's handler dials on several threads, and two could take over at once. The second unlock aborted a debug build, in 27 of 160 runs of the test.
Now one takes over, and the others wait for it.

Found by: a separate check of the clients.
