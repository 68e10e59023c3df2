# 211: compression was on unless turned off

**How it showed.** By reading: the manual says that the time to expand a block can reveal a secret in it, and every volume had compression on.

**Cause.** The map's rule for a new volume set it, and so did the conversion of a map of 0.2.0.

**Fix.** Both leave it off. `--compression` asks for it, and `--no-compression` is still accepted. `bench`, `chaos`, the simulator and the tests under load switch it on.

**Test.** `a_volume_is_compressed_only_while_that_is_asked_for`.

**What lost.** Changing what the old order means. A coordinator that replays it would then disagree with one that has it in a snapshot. So the new default is a new order,
and volumes that the old one made stay compressed. The changelog says so.

**Cost.** By default RAM holds no more blocks than its size. The map's log has a new order.

**Tried against it.** The test fails when a new volume has compression on.

Found by: the review of 317d1f6.
