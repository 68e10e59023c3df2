# A large trim on a full flash hangs the server

Found by an independent review of 0.4.0, case stuck/trim_on_a_full_flash_hangs_the_server.py.

**Shown by** `disk-hung` after about 500,000 discards, and no service after a restart.

**Cause.** A discard of a block on the disk was admitted as if it freed room on flash, until the journal had none. Below its limit, a full flash moved nothing down.

**Fix.** Only a slot on flash counts as freed. A full flash counts as over its limit, so rounds make room and set the discards' pace.

**Test.** `a_flash_that_is_full_below_its_limit_makes_room`.

**Cost.** Blocks now move to the disk without `flash_cache` too, once flash is full.
