# Compression laid a lane's whole policy out anew

**Shown by** timing the policy alone: one more slot took 0.5 to 2 s at 192 GiB, which is long enough for the lane to lose its shards.

**Cause.** Ranks were stored sample by sample, and a slot's sample depends on the number of slots.

**Fix.** They are stored by slot, in chunks of 4,096. A sample is still 48 slots that lie evenly apart, and its stride is worked out when it is taken.

**Test.** `one_more_slot_never_lays_out_all_the_others`.

**Cost.** A sample touches 48 cache lines where it touched three, but the next 15 samples use the same ones. That was not timed. The lane's other tables still grow by `realloc`, for which glibc moves pages and copies none.

Found by: the review of 317d1f6.
