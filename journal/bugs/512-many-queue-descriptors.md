# Only 100 queues fitted in epoll sets

**How it showed.** `epoll_ctl` refused the descriptor of a client's 101st queue.

**Cause.** Each descriptor is an epoll set that watches the set of the sockets, and Linux allows a socket 100 paths of that depth.

**Fix.** Only 64 descriptors at a time watch the sockets. The owner of a further one hands the sockets back after each `poll`, and whoever reads its reply rings it.

**Test.** `each_of_many_queues_completes_through_an_epoll_set_of_its_own`, in `tests/client`.

**Cost.** A reply to such a queue wakes two threads in place of one.

Found by: a C program with a queue for each of 128 event loops.
