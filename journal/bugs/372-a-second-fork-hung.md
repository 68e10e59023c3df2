# 372: a child that forked again at once could hang

**How it showed.** A program's handler restarted a worker thread in the child, and the child forked again, as a daemon does. With SQLite, 4 of 14 such forks never returned. With the C library they took 10 s, and a connect failed.

**Cause.** Since the last fix of [362](362-a-programs-own-fork-handlers.md), one thread takes over and the others wait until no fork is under way. They could miss the moment between the takeover and the next fork,
which was itself waiting for them. A fork inside a child's handler also waited for the lock that the first fork held.

**Fix.** A takeover is a state of its own, entered by one atomic exchange from the parent's pid, and threads wait for that state alone. A fork begins by taking over, if that is still due.

**Tests.** `a_child_can_fork_again_at_once_though_its_handler_waits_for_a_new_thread` and `a_childs_handler_can_fork`. Both hung before.

**Cost.** One more `getpid`, only while another fork is under way.

Found by: a separate check of the clients.
