# 1104: a server whose main thread was stopped kept its shards

**Found by** stopping that thread alone with `ptrace`. The README had it as seen, with no test.

**How it showed.** The lanes went on serving the nodes that were connected, and those outvoted a new one, whose first write failed after 30 s.

**Cause.** The main thread accepts connections and passes each new map on. It watched the lanes, and nothing watched it.

**Fix.** It notes each of its ticks. Once that is a second old, the lanes treat it as they do a record of the map that hangs: a prompt partner drops the server, and a last copy stays in service.
The new node's 1,024 writes now end after 3.8 and 4.0 s, in two runs. The server rejoins when the thread runs.

Ending the process was not built, as that would stop its last copies too.

**Tests.** `a_server_whose_main_thread_stops_leaves_service_and_comes_back` fails without the fix. `a_last_copy_stays_in_service_while_its_main_thread_is_stopped` checks the other side.

**Cost.** A main thread that gets no CPU for 1.75 s while the lanes do costs a failover and a resync. The log names the main thread, but the verdict is that of a slow disk.

**Left.** With the partner dead, no new node reaches those shards until the thread runs, as in [348](348-a-lane-stopped-under-a-lock.md).
