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

**The product's fix.** An audit that mends the cluster before it looks is no check, and it hid a second fault. A node's socket had no keepalive at all.
So a resting node that missed the end of its session kept its hidden frames until its next call, and the audit had been taught to pass over those too.
Both ends now have their kernels probe a connection that has rested, and end it after 8 s. The simulator's network does that where the product asks for it, and the audit does nothing.

| option | verdict |
|---|---|
| Resting links renew every 5 s | Not built. An idle node would no longer be silent, and each renewal wakes two processes. A server could not tell an older library's silence from death. |
| Model the 100 s, and let the audit wait | No. That is a weaker test. |
| Probe when somebody audits | No. It is the old excuse, moved into the product. |
| The kernels probe, only where a link has rested or is relayed | Built. A cluster of up to 256 lanes and 256 connections a lane has no resting link. |

By count, a resting connection now carries four packets in 5 s where it carried two in 10, and wakes no process. Their cost in a large cluster was not measured.
A cut of over 8 s now ends such a connection, and its node dials again and reclaims its frames. A relay's limit fell from 30 s to the same 8.
The model leaves one thing out: bytes that are sent to a dead peer start the kernel's 8 s anew, so a real connection can last twice as long.

With the strict audit and no probes, seed 424 failed among 1,800. With them, 12,000 passed.
The tests are `a_resting_node_that_misses_the_end_of_its_session_drops_its_frames`, the one above, and on real sockets `the_kernel_ends_a_silent_link_only_if_nobody_is_there`.
