# 808: `declare-lost` saw no risk beside a damaged disk

**Found by** an independent review of 0.4.0, case loss/declare_lost_calls_a_damaged_mirror_whole.py.

**How it showed.** It said "no acknowledged write is at risk", though the lost server had a block's only good copy and `status` showed the damage.

**Cause.** It looked only at shards in which the lost server was in sync, and had its own idea of a sound disk, which knew only of suspect ones.

**Fix.** It looks at every shard that may be on that server, and judges the other disks by `Census::is_sound`, as `ok-to-stop` and `status` do.
It says to keep the disk until the cluster is healthy. Nothing else was tried.

**Cost.** A disk that is being reread after a crash makes its shards unproven until that ends.

**Test.** `declare_lost_names_a_shard_whose_only_good_block_is_on_the_outdated_mirror`.
