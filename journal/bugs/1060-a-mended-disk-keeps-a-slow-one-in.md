# 1060: a mended disk kept another slow one in

**Found by** a test of slow disks on real processes.

**Shown by** a disk that was slow four times, and was then mended and restarted. In the healthy cluster, another domain's disk began to crawl. It got no verdict, and writes took 10.6 s.

**Cause.** Only one domain at a time is put out for slowness. The leader kept that turn apart from its record of the server, so it lasted for the whole back-off, of up to ten minutes.

**Fix.** The turn follows from the records and the map. It ends once a new process of that server has all its shards in sync, or it has none.

**Test.** `a_slow_server_that_has_restarted_or_has_no_shard_keeps_no_other_in`.

**Cost.** While a server is out for slowness, a verdict on another slow one looks through the map's shards.
