# 930: three seeds counted copies that nobody held

**Found by** a search of 100,000 seeds of [the relay's plan](../relay.md): 9000001290, 9000003331 and 9000006883.

**How it showed.** At the end of each run, a directory listed copies of a node that had gone.

**Cause.** The model lacked something that real sockets have. A server keeps the session of a resting node for as long as its connection is open.
If the server never hears that node die, only TCP's keepalive ends the connection, and the simulator had none. It has nothing to do with [928](928-a-grant-that-nobody-holds.md).

**Fix.** The simulator sends keepalives before its last audit. The product did not change.

**Test.** The seeds play differently by now, so their passing proves little. So they were replayed at a2ec272c, where all three fail.
With `send_keepalives` added there before the last audit, and nothing else, all three pass.

**What a real cluster does.** It lists such copies until the keepalive ends the connection, after about 100 s. Their lease has run out, so none can answer a read,
and the first recall ends them all. `a_resting_node_holds_up_no_write_and_misses_none` shows that.

**A second form.** Seed 1000007468 failed in an earlier audit, which only runs with engines make, and which sent no keepalives. Every audit now sends them. Again the product did not change.
`a_resting_node_that_loses_its_power_is_unlisted_by_a_recall_or_by_the_keepalive` fails without them, but only if nobody asks for the block.
