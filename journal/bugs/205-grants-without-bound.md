# 205: grants had no bound

**How it showed.** One read-only connection reclaimed one unwritten block of a thin volume after another, and grew a server by 1 GiB in 30 s.

**Cause.** Each grant is a row of the directory, and only the node's own cache limited their number.

**Fix.** The nodes of one limited credential share an allowance in each shard: 131,072 grants, or half the server's RAM in blocks. Past it, a request is
answered without a grant. Void grants count until they are swept, so reconnecting gains nothing. An attached engine keeps blocks without a grant, so it
is still granted any that is written or in RAM. A shard's list of the nodes that have moved on to a term grew with every new id too, and now stops at 8,192.

**Test.** `a_credentials_nodes_share_a_bounded_number_of_grants`.

**What lost.** A limit for each node, since a credential can make up any number of ids.

**Cost.** 8 bytes for each grant. Past the allowance a limited credential's nodes cache no more, which at eight shards to a server is 8 GiB for each server, or four times its `ram`.

**Tried against it.** 1,000 seeds of the simulator passed with an allowance of one grant for all nodes. An engine past the real allowance goes on, and
storage RAM gets no copy of what it is lent (`an_engine_past_its_allowance_goes_on_and_has_no_block_twice`).

Found by: the review of 317d1f6.
