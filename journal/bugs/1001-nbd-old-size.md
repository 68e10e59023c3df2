# 1001: a new NBD connection got the size from before a resize

**How it showed.** A gateway was frozen while its volume grew. `qemu-img convert` then made a short copy through it, and exited with 0.

**Cause.** A connection took the size that its node had last heard.

**Fix.** Each new connection asks the coordinators. `Client::volume_by_id` would not do, as without them it falls back on the primaries, which confirm only deletions.

**Cost.** A round trip for each connection, and none is taken without the coordinators. Open connections go on.

**Test.** `a_new_connection_gets_the_size_of_a_resize_that_its_gateway_has_missed`.

Found by a test of the clients and connectors.
