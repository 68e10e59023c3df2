# A sick disk's shards are never mirrored elsewhere

Found by an independent review of 0.4.0, case failover/sick_disk_is_never_remirrored.py.

**Shown by** shards with one copy after four times `remirror_after`.

**Cause.** Each attempt at a resync began the absence anew, and one came every 5 s.

**Fix.** A server that was put out stays absent until it is in sync, or its disk keeps up. A slow newcomer's back-off doubles. Once it is given up, it returns only after twice `remirror_after` with no late work.

**Test.** `the_shard_of_a_disk_that_is_too_slow_to_catch_up_is_mirrored_elsewhere`. In one run of the case, every shard had two copies after 21 s.

**Cost.** A mended disk waits that long for its share, unless its server restarts.
