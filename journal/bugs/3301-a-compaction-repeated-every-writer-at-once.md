# 3301: after 4,000 short-lived clients, a compaction failed its server over

**Found by** an independent test of overload in 0.6.0.

**How it showed.** With no fault, a lane hung for up to 3 s under plain writes, and its server was put out.

**Cause.** A shard keeps its last 5,120 writers. A compaction spread the index over many commits, but repeated the states of all a lane's shards in one turn, which was a million writers.
A failover, a nomination and each repaired copy also copied a shard's whole table several times, to change one other field.

**Fix.** The states take their place in the compaction's steps, ahead of the stripes, so a step exceeds its share by one shard's state at most. A hung lane's stand-in goes on from the same place.
The room that a compaction waits for counts only the states that it has yet to repeat, or a nearly full disk would stop half way.
Copies of the receipts share their writers until one changes, and the store sees by the pointer that a record changes none.

**Not tried.** A flat form for departed writers would save memory, but the manual's 300 bytes hold as it is.

**Tests.** `limits/past_writers_make_a_compaction_fail_a_server_over.py`, the store's `a_compaction_repeats_the_states_of_many_shards_over_many_commits`, and `a_copy_shares_the_writers_until_either_changes_them`.

**Measured,** once with the script on the debug build. No member changed under 461,000 writes, the longest took 0.1 s, and a server had 257 MiB of 381.

**Cost.** A write checks one reference count. The bytes on disk and in messages are the same.
