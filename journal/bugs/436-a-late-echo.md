# A late echo passed for a quick one

**Shown by** two servers with links of 1 Mbit/s, of which one measured an echo of 12 ms, where the bytes alone need 130 ms. It then threw its equal out.

**Cause.** A trial was forgotten after 3 s. If the same node was tried again, the old echo answered the new trial.

**Fix.** Each connection's overdue echoes are counted, and that many answers are ignored. It costs nothing.

**Test.** `two_servers_whose_links_are_equally_narrow_blame_nobody_for_lateness`, whose timings 11 and 17 fail without it.

Found by: a trial of the second fix of [420](420-a-slow-link.md) on equal links.
