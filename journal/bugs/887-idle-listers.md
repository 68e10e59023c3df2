# 887: idle NBD connections took the servers' places for tools

**Found by** a review of a2ec272c, with `nbd_block_status_uses_up_the_places_for_tools.py`.

**How it showed.** After 132 connections had each asked once for block status, `status` and exports failed.

**Cause.** Each connection kept a lister, and so a connection to every primary, until it ended.

**Fix.** A gateway has one lister, on a thread of its own, and drops it after a second without a question. Sharing alone would have left 64 idle gateways the same effect, and dropping alone 64 busy connections.

**Test.** The script, in CI.

**Cost.** A gateway's listings take turns, and the first after a rest dials again. That was not timed. When one fails, those that waited behind it go block by block too.

**Left.** A gateway of 0.4.0 keeps its places.
