# 171: `restore` took the volumes from a server that had run under set-back coordinators

**How it showed.** The coordinators were put back from a backup. Every server with data refused them, but one with no shard did not, and the volumes were then changed.
`restore plan --no-disk-is-a-copy` named no risk, and took that server's list for its higher revision. A volume that had grown since the backup lost 592 of 600 blocks, and one that was deleted under the old map lost all.

**Cause.** The flag made every survey kin, and only disks with shards were searched for signs of a fork.

**Fix.** The flag no longer speaks for a survey with no shard. Its map counts only if the epochs show it to be of the same line, and its revocations count as before.
A disk with shards could do the same harm if it joined the old map late. So any other epoch's list that gives up blocks of a copy which no partner has gone on from is now `superseded`, with the flag too.

**Tests.** `a_server_with_no_shard_is_no_kin_on_the_operators_word` and `another_epoch_that_gives_up_blocks_of_a_current_copy_is_a_risk_though_no_disk_is_a_copy`.

**Cost.** A change to the volumes that only servers with no shard heard, after a restart of the coordinators, is dropped.
If a volume was rightly deleted or shrunk while a last copy was down across such a restart, the plan needs `--accept-data-loss`.

Found by: a separate check of the operator's tools.
