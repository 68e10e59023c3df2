# `recover` forgot a drained server

A drained server had the only good copy of a block, and was down. `recover --restore-from` wrote an older copy over the acknowledged write. It took its
servers from those that the map still needs, and a drained one drops out of those while a shard still lists it as a former holder.

`recover` now asks every server that may have the shard, and one that the entry names counts as silent even if the cluster file lacks it.

Test: `recover_waits_for_a_drained_server_that_keeps_the_shard`.

Cost: if that server is gone for good, use `--save` and `onecopy write`.

Still open, and not tried: a repair keeps the version, so one that lands between the command's last read and its conditional write is replaced. That needs a disk that
starts to read the block in that moment, after every holder has said that it cannot. The cure is a write that the primary accepts only while the block is lost.
