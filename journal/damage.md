# Damage that must not spread

## The problem

0.2.0 repaired a block only when a caller or the scrub met it, only from an in-sync mirror, and forgot the failure at once.
A resync sent what it could not read under a wrong checksum. So draining the healthy server of a pair copied the other's damage
and freed the good copy, and one failed read during a resync left a block with one copy for good. The simulator excused any
block that had ever been damaged, so it saw neither. On the old rules, four tests in `tests/damage/moves.rs` failed: three with
`Corrupt`, and one with 4 of 24 shards still unmirrored after 90 s.

## Where the list of owed blocks lives

| option | verdict |
|---|---|
| A bounded list in memory, and a bit for each region once it overflows | Needs a rescan after every restart, and until that ends `ok-to-stop` says yes. |
| Write a hole over a block that fails | Durable, but it makes a loose cable permanent. |
| A mark beside the block in the store's index | Built. It has no bound to overflow, and the bytes stay. The rules keep a cursor and the searches under way. |

## Who sends the repair

The mirror used to get its repairs pushed on the stream of writes, and the primary pulled its own. Both now pull, by exact
version, with one pair of messages that ignores roles and terms. The receiver decides whether to store the answer, so no order
is needed. That is what lets a server outside the shard supply a block. A failed load is parked in the search and finished
with whatever that finds, so reads, resync and the scrub have no repair code of their own. Callers used to be turned away and
to try again, which on a disk that fails every read only fails again.

## When a copy may be freed

| option | verdict |
|---|---|
| Hold the swap until the newcomer owes nothing | Misses damage that nobody has met, a leaver that is down, and a move that is called off. A lost block holds the swap for ever. |
| Read the newcomer's skipped regions before the swap | Closes only the first. |
| The leaver asks the holders before it frees | It has no link to them, and they would refuse its dial. |
| The map lists former holders, and the holders read everything afterwards | Built. One rule covers all of those. |

The price is one more read of the shard on each holder, and one more change to the map, for each move. Draining one of three
servers with a 256 MiB volume, at the default `resync_rate`, took 1.9 s in 0.2.0 and takes 3.3 s (one run each, on a shared machine).
With 3,084 blocks rotted on another server, 0.2.0 could no longer export the volume. Now the image is equal, after 3.1 s.

A former holder's refusal may be a passing error, so no number of refusals proves a block lost. The first sketch freed the copy
after some rounds. Now the two questions are apart: the drain ends once everyone has been asked, and the copy stays for as long as
any block is owed. That costs one shard's space until the operator rewrites the block.

What remains is a race that nothing can close: both holders' copies may rot just after they were read.

The list first held the last two to leave. On running servers, one was away with the only good copies of 40 blocks while its shards
moved three times. It was never asked when it returned, and `drain --wait` said to erase it. No bounded list is enough, and an entry must
stay small. So a full list keeps the earliest, since later holders only ever had holes, and notes that it has left one out. From then on
a drain lists its server again, so the advice to erase always follows a question to that disk.

## Damage that nobody has met

With three quarters of a running server's file cut off, `status` went back to `healthy` within seconds, while over 1,200 of its 2,000 blocks
were unreadable. Reads on trial take a region's first block, so they soon met only those that they had got repaired. In another run
both disks of a pair had shown dozens of errors, and 24 blocks that nobody had read were lost to the next fault.

| option | verdict |
|---|---|
| Choose trial blocks at random | Keeps `disk-failing` on for longer, but a disk with half its blocks gone never counts as failing. |
| Have the primary run its check | It would have to hear of the mirror's errors, and would read the sound disk too. |
| The server reads its own disk, after eight failures | Built. One bad sector starts nothing. |

## The torn write

| option | verdict |
|---|---|
| Let the mirror lead | No new code, but it undoes every write that the mirror lacks. If the mirror was set back, those were acknowledged, and still readable. |
| Have the store drop its last commit | The store would have to stay unsettled until the partner returns. |
| Fetch the older version before leading | Needs messages between two servers that are both outside. |
| Make the block a hole at the version that the write replaced | Built. The ordinary repair does the rest. |

If the replaced version is itself above the mirror's position, the disk supplies it from what it has kept. If that write is torn too, it is
undone as well. At first only a block's last write was, and two torn writes in one commit hid the acknowledged version.

## Bytes that only an operator can choose

A sealed write that only the primary had, and that then rots, hides the acknowledged version under the mirror's hole. A wrong page
that passes format 1's CRC leaves two disputed copies. Both blocks counted as lost, with the good bytes on a disk.

| option | verdict |
|---|---|
| Undo the write, or trust one side | Nothing on the disks shows which is right. |
| A message that lifts the hole or the dispute | One version would come to name other bytes, under caches and receipts. |
| Read a stopped server's file | Stops a server of a pair that is already damaged. |
| The store hands the bytes to a tool, which makes a conditional write | Built, as `recover`. The rules see only a write. |

A repair keeps the version, so the condition alone would let a restore bury a block that had just come back. The tool reads it first.
A repair between that read and the write is still overwritten. A hole's own version is all that the index has room for, at 20.5 bytes a block.

## A read that fails before the comparison

With one disk full of wrong pages and the other failing every read for 15 s after the upgrade, the simulator showed a wrong page
replace the good copy and become confirmed. Comparing CRCs is no help, as both copies pass the same one. So a disk now reads its own
copy three times first, and gives it up only if it is rotten or the disk reads something else.

The first try waited for another block to be read. Seed 1,000,000,004 had bad sectors under all of them, and nothing was ever repaired.
The old answer, to count a success when there is nothing to try, declared a dead disk well, and made `disk-failing` come and go.
A read of the store's heads tells the two apart.

## Undoing the only readable version

Seed 49,578: the mirror's disk silently lost a write. The next write of that block reached only the primary, replaced the one good copy,
and had not committed when the primary lost its power. The mirror took over, and its resync undid that write with a hole.

| option | verdict |
|---|---|
| Always take the newcomer's later version | The old one may have been read after the takeover and rotted since. The simulator then reports `NotLate`. |
| Take it at its own version, as a merge does | The hole hides the primary's bytes before the others are known to be readable. No position moves, so a disk set back past it would go unnoticed. |
| Leave it to `recover` | Safe, but a block is lost that had a good copy. |
| Adopt it: fetch it and order it as a new write, if nobody was told of the block in this term | Built first (fb5adf6), and removed. It ended with a restart, a second takeover, a reclaim or 14,000 blocks served. Seed 87,786 had the roles reversed, and it did not apply. |
| Read the old version on both disks before each write | Puts a read of the device in front of every overwrite. |
| Keep the replaced version until the write has committed | Built (2fcafbf). Both seeds have the one cause, and the existing repair does the rest, as it asks by version. |

Adoption did save one case that is now left to `recover`: the acknowledged version is rotten on both disks, and the undone write is readable.

The store never overwrites in place, so keeping a version only delays the freeing of its slot. The choices were in the details:

- The write's own journal entry names the place that it replaced, for about 20 bytes. Inferring that during replay costs nothing, but a replay
  that starts at a compaction meets writes before it has met their stripes.
- A slot may be reused only once the journal says that the version is not needed. That entry rides with the next commit that has records.
  Putting it in the seal instead would have added a flush after each lone write, since a freed slot needs one more head.
  A store test counts the commits of 199 spaced writes, and they are as many as when nothing is kept.
- One committed position for each shard is not enough. A newcomer's undone write lies below the new term's position, so the first heartbeat
  would free the very version that the resync is about to ask for. A newcomer that frees nothing until its resync ends would grow by every write
  meanwhile. So the server names a range, which for a newcomer begins with the present term.
- A resync that fails to fetch the version, say in a spell of failed reads, still sends a hole. What is kept under a hole waits for no commit.
- With two tiers the version before is often the disk's. Flash then keeps an empty place, which only stops the block from moving down.
- At first a repair kept the bytes that it replaced, too. Nothing ever asked for them, as the block still had that version. In seed 67,895 they were good,
  the disk lost the repair, and the partner lost its index before they were freed. A repair now frees them at once, as it always had, so that seed's faults take
  the last copy. Only reading each repair back would save it. Seed 23,945 had the same unused second copy after a hole was filled, and that is freed too.
- A review called that no fix of seed 67,895, but a rule that holds: another disk has just read the version when a repair frees the old bytes. It did not hold
  for a disk that filled its hole from its own kept copy. If it then lost that write, it had freed the only copy itself, in 15 of 20 timings. The checks
  could not see it, as they blame the fault that came last. Now a disk's own copy serves reads and the partner, and only the partner's fills the hole.

Under `write-heavy` on tmpfs, the list's B-tree took about 2% of the two servers' samples, and the files grew from 558 to 559 MiB. Six pairs of runs on a
busy machine gave 45,000 to 70,000 writes a second before and 37,000 to 56,000 after, lower in five. That is too noisy for a figure, and may hide more than the 2%.

## Reading copies back

A repair that followed a passing error freed good bytes for a write that the disk might lose. So did a block that moved down from flash. The
simulator could not see it, as it blamed whichever fault took the last copy. It now blames a server that frees a good copy for a lost write
of the same version, even while another copy is left. That covers a third path: a resync that undid a write sent the version before, and the
newcomer freed its own kept copy of it.

| option | verdict |
|---|---|
| Store the repair, and keep the old bytes as a replaced version until a read succeeds | Needs a new journal entry, and reads that try two places. A disk that loses every repair grows without bound, unless one of several unread copies is chosen to go. |
| Write to a spare slot, flush, read it, and only then name it in the journal | Built. Nothing changes until the read succeeds, a crash frees the slot, and the format stays. It costs a repair one more flush and one read. |

The price is that a disk which fails all its reads is not repaired until it reads again. Its blocks stay owed, which is the truth. At first such
a block also stayed lost, though another disk had just supplied it.

A round of demotions reads its copies from the disk before it drops them from flash. The first try let the next lane begin its round meanwhile. Both then
made room for the same excess, and flash fell to under half full.

Each block that moves down costs one read of the disk, in the queue that callers use. Under `write-heavy` over 128 MiB, with 16 MiB of flash and a 5 ms disk,
one pair of runs side by side gave 991 writes a second before and 603 after, and a mean read from the store of 13.6 and 21.0 ms. Those were debug builds on a
very busy machine, where the old one also gave 2,800, so it shows only that the cost may be large. A server with no disk tier pays nothing.

## Wrong guesses

- That any failure could count towards "this disk fails its reads". One lost block that is asked for again and again would then
  depose a sound disk, so only a block's first failure counts.
- That reads on trial always find something to read. Seed 3572 moved a failing disk's last block away, and it never led again.
- That two unconfirmed copies could settle a difference by the usual repair. Whichever marked itself first would have taken the
  other's bytes, right or wrong. A disputed block now takes only a confirmed copy.
- That a prompt pass after an upgrade was enough, if moves waited for it. Both servers restart for an upgrade, so the primary began
  alone and copied wrong pages to the newcomer before it had a mirror to wait for. Callers could read them too. Now every load of an
  unconfirmed block is compared first, and nothing waits for the pass.
- That the store need only report torn writes in memory. Its start seals the commit, so a second restart before the mirror's return
  hid the acknowledged version behind a hole. They now go in the journal.
- That a resync's copies of uncommitted writes were harmless, as they come from memory. With two writes to one block, the first took
  the newcomer back from the second for a moment, and that was its last good copy (seed 2,000,021,504). Only the last is sent now.

## Left open

- What is left of unacknowledged writes on a bad disk is [in a file of its own](bugs/112-one-disk-spoils-an-unacknowledged-write.md).
- An unconfirmed copy that is rotten, or on a bad sector, is repaired from the other unconfirmed copy, with nothing to compare. The log says so.
- A hole does not record the version of the bytes under it, so `recover` calls them older even if they are of a write that the shard dropped.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Rule 44: A server that leaves a shard, by a move or by one that is called off, becomes a former holder. The holders then read all their blocks, at the pace of a resync. No server frees the shard until none is damaged or unconfirmed, and neither disk is suspect or being reread. Failing that, the move ends 3 s after that pass, and the former holders keep their copies and are still asked. An entry lists the first three and the last. Once it has left one out, every server that is not absent counts as a former holder, and one that returns or is drained is listed again.
- Rule 45: After both members have restarted, the one that leads takes its floor (rule 20), reads its writes above the other's position, and undoes the unreadable ones, the last first. Each must be of an unsealed commit, or among writes above the floor that at most one barrier follows and whose commit the disk has not noted. The other disk must be complete, and behind neither the floor nor a version that a node has seen, for which it waits 3.25 s. The block becomes missing at the older version, and the write loses its receipt. The disk first notes which writes it undoes, so that a crash in between leaves the rest as if unsealed. A restarted server that is alone does the same above the floor. A partner whose start left out a spoiled commit counts as having reached the floor, if that commit did. A write that may be from an earlier release is undone only after a `restore` or an accepted loss. A mirror that takes over undoes nothing. It has kept the bytes of the writes above the floor in memory, reads them back, and repairs from memory until it has a mirror.
- Rule 46: A block from the store's format 1 is **unconfirmed** until a prompt pass finds both copies equal. An unconfirmed copy that differs is damaged, and only a confirmed one repairs it. Until that pass, a read or a resync first compares the block with any other copy in reach. It is served or copied only if a second copy agrees, or the partner's disk shows that the write never reached it and the page does not end in its own CRC. A holder that lacks the block and is offered only one such copy, in three tries, has it barred for `recover`. It waits instead while its own disk reads nothing, or while a move keeps it from asking some holder. It also waits for each silent holder, present or former, until the map has given that one up, as after `declare-lost`.
- Rule 47: After a failed read a server tries other blocks, or its bookkeeping if none is left. If 24 of its last 32 reads have failed, it hands over what it leads and stays the mirror, until no more than 8 have and its rereading has ended. It still leads a shard that it must copy to a newcomer.
- Rule 51: A disk keeps the version that a write **replaced**, across restarts too, until it knows that the write has committed. It supplies that version to any repair. Its own reads may use it too, but its own missing version is filled only from another disk, as that frees the kept copy. A mirror learns the committed position from later records and heartbeats. A newcomer trusts it for earlier terms only once its resync has ended, and the writes until then have committed. What is kept of a block that becomes missing stays until the missing version is filled, or a write over it commits.
