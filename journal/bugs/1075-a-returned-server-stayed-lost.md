# 1075: a server that returned nearly full stayed declared lost

**Found by** reading, in a test of the operator's tools.

**How it showed.** In the simulator, the map went on calling the running server lost. `recover` and `upgrade finalize` wait for no such server, so after its next stop `recover` could free a copy that it had since taken. That loss was not staged.

**Cause.** One test decided both whether an absent server is fit for new shards, and whether a lost one has returned.

**Fix.** A server that finds itself declared lost reports its standing at once, whatever its disk's state.
Staying absent, but not lost, was not built: 0.4.0's coordinators hang up on that proposal.

**Test.** `a_server_that_returns_with_a_full_disk_is_no_longer_declared_lost`.

**Cost.** One that was also absent may be given shards that it cannot take, until a partner reports it absent again.
