# 1091: a node that was cut from two hosts stopped

**Found by** a test of [204's fix](204-revoked-keys-believed.md#closed-for-running-nodes). No release has it.

**How it showed.** It reached two servers through the third, and one coordinator. Calls waited 30 s, and failed.

**Cause.** It dialled the server that had last served it for a tunnel, though it was cut from that one.

**Fix.** It asks through the first hop of that connection, and looks in the answer for the credential of the last.

A node with a round trip of 520 ms stopped too, as a tunnel had the time of one dial. It now has that of two.

**Test.** `tests/cases/run 1091`.

**Cost.** None.
