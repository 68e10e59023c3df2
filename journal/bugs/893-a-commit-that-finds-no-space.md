# 893: a commit that finds no space ends the server

**Found by** an independent review of 0.4.0: case stuck/copy_of_a_running_store_ends_both_servers.py.

**Shown by** `cp` of both running stores on XFS, and then full disks. Both servers ended at the first write, and neither could start. On btrfs it took no copy.

**Cause.** The reserve was shared with the copy, so writing to it needed new space. Any failed commit was fatal.

**Fix.**

- The thread that surveys the free space also lists the shared extents of 8 GiB of the file each time. Those slots become holes, as [at a start](736-shared-extents.md), and the reserve is taken again.
- A commit that still finds no space is written again in full every 100 ms. The disk counts as full, and as having a rate of zero. So a partner with room goes on alone, and a last copy serves its reads.
  `map.seen` waits in the same way.
- A start may take the space for its heads from the file system's last 4 MiB.

**Tests.** The case, with `later` and `one`, and `a_commit_that_finds_no_space_waits_for_some_while_reads_go_on`. With `btrfs` the case held in one run, in which no commit had to wait.

**What lost,** on paper. Counting the wait as a hung disk silences both servers of a pair. Giving up some of the reserve frees nothing, as the copy keeps it.

**Cost.** On XFS, one listing of extents four times a second. The writes of a commit that waits end with an unknown outcome, and reads of their blocks wait.

**Left.** With no byte free and nothing of its own, a store can record no discard and no start. The case shows that with `discards`.
