# Reads waited while an update's function ran

**How it showed.** Reads of other blocks took 20 ms while another thread was in the function of an `update`.

**Cause.** That thread still counted as reading the node's sockets, so nobody else did until the next tick.

**Fix.** A blocked caller gives the sockets up each time that its call goes on.

**Test.** A debug assertion before the function runs. Without the fix it fails the tests in `tests/client/sharing/updates.rs`.

**Cost.** A call of several steps may pass the sockets back and forth at each.

**Tried against it.** A second reading of the change found no way round it, and the case that first showed it now holds.

Found by: the review of 317d1f6.
