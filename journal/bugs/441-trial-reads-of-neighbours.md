# Reads alone had a healthy server dropped, on disks that seek

**Shown by** three equal disks of 400 random reads a second, on which a read within 128 KiB of the last costs a tenth. One node kept 2,048 random reads in flight to one server.
In 20 s there were 80 changes of members. No call failed. The fix for [428](428-a-slow-disk-beside-idle-partners.md) brought it in.

**Cause.** The idle partner measured its disk by reading the 16 blocks of each stripe in a row, and those often lie side by side. Its sequential reads were held against the busy server's random ones.

**Fix.** It reads one block of each stripe, and another at the next pass. Stripes come in the order of their hashes.

**Tests.** `a_walk_reads_one_block_of_each_stripe_and_the_next_walk_reads_others`. The case then made no change of members, in one run each at 400 and 200 reads a second.
The disks were a model; no spinning one was tried.

**Cost.** A batch has no more reads than the lane has stripes, so a partner with very little data may show less than its disk can do.

Found by: a separate check of the fix.
