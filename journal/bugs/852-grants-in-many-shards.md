# 852: a credential's grants took over 1 GiB of a small server

**Found by** a review of a2ec272c, with `readonly_grants_in_many_shards_fill_server_memory.py`.

**How it showed.** One read-only connection grew a server with 16 MiB of `ram` to 1,200 MiB. The same 18 million requests now grow it from 49 to 126 MiB.

**Cause.** [205's allowance](205-grants-without-bound.md) was for each shard, and `init` had gone from 16 shards to 256.

**Fix.** The allowance is the server's, and each shard that it stores has a fixed share. A large table that a sweep empties is freed.

**What lost.** One count for the whole lane. A table keeps the size that it once had, so a node could have filled one shard after another.

**Test.** The script, in CI.

**Cost.** A limited credential's nodes together cache at most 8 GiB of the shards that a server leads, or four times its `ram`. Further reads are answered and not cached.

**Left.** A table in which another node holds a grant keeps its size, within that bound.
