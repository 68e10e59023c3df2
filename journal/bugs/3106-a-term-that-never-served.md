# 3106: a restore counted a term that had never served

**Found by** an independent test of recovery in 0.6.0.

**How it showed.** Two partners lost power 0.3 s apart, each tearing a commit. After a restore from a coordinator's latest directory, with both disks, the blocks that were acknowledged just before were lost until `recover`.

**Cause.** In between, the map had begun a term for the second server, which its disk never stored. The restore took that for the last term that served. So no disk could vouch that its last writes had been kept.

**Fix.** A primary stores its term before it answers. If the map's primary is surveyed, complete, at the floor and without that term, the restore counts the term before as the last. The new term is still past the map's.

**Tests.** recovery/restore_after_a_power_cut_makes_saved_blocks_lost.py, and `a_term_that_its_primarys_whole_disk_lacks_has_not_served`.

**Cost.** None.

**What is left.** Only the map's last term is ruled out in this way. And two torn commits still make a shard `behind`, though they were never acknowledged.
