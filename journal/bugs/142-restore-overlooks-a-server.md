# 142: a restore overlooked a server that was added after the backup

**How it showed.** Such a server took writes alone, and was then not surveyed, or surveyed on its empty mount point. The plan asked for no
flag, and 336 of 336 blocks went back.

**Cause.** It missed only servers that the backup gave shards to.

**Fix.** It expects every server of the backup, of any survey's `map.known` and of the cluster file. One that shows no shard is excused only if no
entry involves it, and it is drained, absent, or surveyed on a disk that has run.

**Test.** `a_plan_asks_for_a_server_that_was_added_after_the_backup`.

**Cost.** A server that is in the cluster file and has never joined needs `--accept-data-loss`, or a file without it.

**Tried against it.** The first case was run again on real processes, and held.

Found by: the review of 317d1f6.
