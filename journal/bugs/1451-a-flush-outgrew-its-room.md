# 1451: a witness's flush outgrew its room beside another

**Found by** reading [flushes in flight](../notes-in-flight.md), before any release had them. It was not seen on real processes.

**How it would show.** A coordinator stops, with "a whole flush is alone". Nothing is lost.

**Cause.** The writer asked whether a flush may begin beside another, let go of the witness, and then began it. Other threads take notes meanwhile. If the risen positions then no longer fit the turn's last pages, the flush became a whole one, which must be alone.
That takes over 270 risen shards, so a cluster of Larkspur's size, on a slow disk.

**Fix.** `begin_flush` decides under its own lock, and begins nothing that has to wait. The writer then waits for the flushes under way, as it does when it is told so beforehand.

**Test.** `a_flush_that_has_outgrown_its_room_since_it_was_let_begin_waits_and_loses_nothing`, which met the assertion before.
