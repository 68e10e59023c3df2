# 170: a mirror that missed a deletion served the volume

**How it showed.** A server that led nothing hung in its write of `map.seen`. `volume delete` exited 0, and the partner was stopped and handed over.
A node that was cut from the coordinators then read 64 of 64 blocks of the deleted volume.

**Cause.** The command asked only primaries. A mirror learns of its promotion from its partner's heartbeat, but of the volumes only from the coordinators.

**Fix.** It waits for every server that is in sync or being resynced, as any of them can come to lead without that news.
Sending the volumes with a hand-over would not do, since a mirror can also take over unasked.

**Test.** `a_deletion_waits_for_a_server_that_only_mirrors`. Since 911's fix, its partner tells a mirror that is cut from the coordinators.

**Cost.** The command also fails, after 10 s, when such a server does not confirm. The volume is deleted all the same.

Found by: a separate check of the core.
