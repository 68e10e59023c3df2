# 1642: a replica whose round had filled the disks could not be promoted

**Found by** staging a full target with nothing else on it to delete. The earlier test deleted its filler before the promotion. No release has replicas.

**How it showed.** `volume promote` failed with a full disk, each time. The space was taken by the unfinished round, which only a promotion or a deletion of the replica could free.

**Cause.** A rollback writes blocks back in their order, and a full disk refuses even an overwrite.

**Fix.** When it meets a full disk, a rollback discards every block that it has to set back, and starts again. Doing so always would cost each rollback a second pass.

**Limit.** That frees what the round wrote, and the promotion needs room for what the round overwrote or discarded. A round that wrote no new block may so leave too little.
Freeing each kept block as it is written back would always do, but a second run would then need to know which those are. That was not built, and the manual says to make room.

**Test.** `promotions::it_frees_the_room_that_a_round_has_filled`.

**An independent test.** Four rounds filled the replica's disks, of a source that had grown, shrunk or kept its size. Each promotion was killed once or twice, and a server too. All four ended with the last whole moment.
The one after a shrink met the limit, as it had to write back what the round had cut off. Its moment exported right meanwhile, and it finished once there was room.
