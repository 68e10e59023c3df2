# 601: `drain --wait` called a pending repair a loss

**How it showed.** `callers_see_no_error_while_a_rotten_disk_fails_reads_and_its_partner_drains` failed in 3 of 12 runs side by side.
`drain --wait` exited 1 and spoke of lost blocks, though none was lost.

**Cause.** Three seconds after the holders have read a moved shard, the move ends even if one of them still owes a block or fails most
reads, and the former holder keeps its copy (rule 44). That is right, and the copy is released as soon as nothing is owed. But the command
took every kept copy for a sign of lost blocks. A disk that fails 30% of its reads owes some block much of the time.

**Fix.** The command goes on waiting while nothing is lost. It fails at once for lost blocks, and with another message once neither the
kept shards nor the damaged copies have become fewer for 30 s. The protocol and the test are unchanged, and the test passed 30 of 30 runs, ten at a time.

**Test.** `a_drain_waits_for_a_holder_whose_reads_fail_for_a_while` holds the cluster in that state, and fails every time without the fix.

**Cost.** Beside a disk that never recovers, the command fails 30 s later than it did.

**Tried against it.** Once a full list of former holders had left the server out, the command said to erase a directory that the shard still kept.
It now waits for every shard that the server may have. `no_command_gives_up_a_holder_that_a_full_list_left_out` shows it.

**Left.** `the_replaced_versions_outlast_a_full_disk_and_failing_reads` once failed on four busy cores. Ten runs, five at a time on two cores, did not repeat that.

Found by: the review of 317d1f6.
