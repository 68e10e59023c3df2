# Discarded blocks cost memory until their volume is deleted

**Shown by** writing 100,000 blocks that lie 16 apart, discarding them, and moving on. Each round cost a server 22 MiB, on an empty volume.

**Cause.** A discard leaves its version in the index, and a stripe with one version took as much memory as a full one, 340 bytes.

**Fix of the size.** A stripe that holds only discards is now a mask and the steps between its versions, in as many words as those need. Nothing is forgotten, and the format is the same.
The same rounds now cost a server 1.5 MiB each (resident memory of a debug build, from 105 to 111 MiB over four). `a_stripe_of_discards_takes_little_memory` holds the index to 32 bytes for a
discard that is alone in its stripe, and 4 for one of a trimmed range. Such a stripe is decoded for each look-up, which was not timed.

That test goes by the index's own count. `rounds_of_scattered_writes_and_discards_barely_grow_a_server` has the first case's six rounds and its limit of 20 MiB, on a real server's resident memory.
It takes minutes, so it runs only with `--ignored`. The server grew by 14 MiB, and by 112 without the fix, in one run each on a busy host. With writes that went to its RAM, in batches of 256, it grew by 19.8 MiB.
Both are more than the index counts, about 44 bytes a discard by an estimate from the first, and the rest was not traced.

Since [2904](2904-an-old-clone-tried-every-snapshot.md) each such stripe takes nine bytes more, which is still within the first test's limit.

**The cost has no bound but the volume's size**, so `discarded_blocks_take_no_memory` is expected to fail. Four things rest on that version.

| what | if the version were simply forgotten |
|---|---|
| a conditional write | The block is back at version 0, so a caller that read it before its first write would win against that write and its discard. A reader would see its version fall. |
| a merge, after `accept-loss` or `restore` | It takes the later version of each block. Any outdated disk's bytes would beat version 0, and the block would come back. |
| a reclaim or an attachment | A frame of zeros from before the first write would pass for current. |
| a resync | Mirrors that forget at different moments have different digests, and the scrub takes that for divergence. |

The format has a field for the newest version that a shard has forgotten, which every block without an entry would then report. That stops the first and the third. But each rise of it changes the
version of every unwritten block, so it would have to be ordered as a write of them all, with their recalls. And it does not settle a merge: an heir that has lost part of its index cannot tell a block
that it forgot from one that it lost, so it would either bring discarded bytes back or give up the last copy of live ones.

Forgetting only while no outdated disk exists is no way out, as a backup or a replaced disk is on no list.

Keeping the versions on the disk alone lost too. The server's rules ask for a block's version without waiting, when they order a write or answer a claim, so a lane would block on its disk.

Found by: a test of memory under long use, with real servers.
