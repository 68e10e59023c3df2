# `recover` forgot a drained server

A drained server had the only good copy of a block, and was down. `recover --restore-from` wrote an older copy over the acknowledged write. It took its
servers from those that the map still needs, and a drained one drops out of those while a shard still lists it as a former holder.

`recover` now asks every server that may have the shard, and one that the entry names counts as silent even if the cluster file lacks it.

Test: `recover_waits_for_a_drained_server_that_keeps_the_shard_until_it_is_declared_lost`.

Cost: a server that is gone for good must be [declared lost](890-recover-waited-for-a-lost-server.md).

## A repair between the read and the write

A repair keeps the version, so one that landed after the command's last read was replaced by its conditional write. The condition is now "at this
version, and lost", which the primary checks as it orders the write. A block stops being lost as soon as any holder supplies it, since readers get those bytes before the repair is stored.
The condition travels as the version's complement, so neither the messages nor the library's options change.

Test: `a_write_that_is_meant_for_a_lost_block_spares_one_that_was_repaired`. It makes that write through the library, as nothing can hold the command in that moment.

Tried against it, by reading: an ordinary conditional write meets that condition only if its block is lost, and it expects the exact complement of the block's version. No block has the
complement of zero, and one that was never written cannot be lost, so neither `Version::ZERO` nor `Version::UNKNOWN` can. An outdated version can once the shard has passed 2⁶³, but only the one
that adds up with the present one to 2⁶⁴ − 1.

Found by: the review of 317d1f6.
