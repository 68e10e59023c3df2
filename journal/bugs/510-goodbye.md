# A clean close made others wait for a lease

**How it showed.** A client was closed with reads in flight. Another node's writes of those blocks then waited for 1.25 s.

**Cause.** A closing node left the sessions that it knew of. A grant that was still on its way had opened another.

**Fix.** It now ends each connection with `Goodbye`. The server then grants nothing more on it, and ends that lane's sessions as it does at a hello.

**Test.** `a_node_that_closes_with_a_grant_on_its_way_delays_nobody`, in the simulator's `outages`.

**Cost.** One more kind of message.

Found by: a C program that closed a client with 64 reads in flight.
