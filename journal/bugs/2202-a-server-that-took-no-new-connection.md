# 2202: A server that took no new connection kept its shards

- **Found by** a test of 0.6.0 with a stateful firewall.
- **How it showed.** Two databases were connected, and a third restarted. Its writes to that server's shards failed after 30 s, though their mirrors were in sync.
- **Cause.** The server was out only if more nodes missed it than it heard. Old connections outvoted the newcomer, and a relay needs a new connection too.
- **Fix.** A partner that hears such a complaint tries a connection of its own (`processes/server/src/knocks.rs`). If that fails, one complaint is enough. It goes on trying, and hands the server no lead meanwhile.
  It only connects, which the other's kernel answers, so a starved process does not fail it.
- **Tests.** The simulator's `so_it_is_though_only_one_node_needs_a_new_connection`, and `server_that_takes_no_new_connection.py`, whose longest write now takes 2.6 s.
- **A test that was replaced.** `one_node_that_finds_no_way_does_not_outvote_those_that_rest` closed the server's own gate to leave a node no way, and so demanded this very bug. It now closes the relay's gate, and also checks that the node has complained.
- **What lost, on reading.** The relay's own failed dials would need no new connection, but in a large cluster most partners are never asked to relay.
