# 197: a restore buried good blocks under one disk's spoiled writes

**How it showed.** Everything died while one disk had writes that its partner lacked, and that disk spoiled 13 of them. `restore plan` named no risk.
The resync then made holes of the acknowledged versions on the partner, and those 13 reads failed.

**Cause.** A survey knew of torn writes only. The furthest disk led with its own position as the floor, so [the undo](112-one-disk-spoils-an-unacknowledged-write.md) took every write for acknowledged.
If it had a torn write too, its partner led and merged the spoiled ones as holes.

**Fix.** A survey reads the writes that its disk does not know to have committed. If the furthest disk has spoiled one that is past the floor and every other disk, it leads with no merge.
The floor stays at that bound, so it undoes those writes as any lone server does.

The plan names the shard as `behind`, and so needs `--accept-data-loss`. A primary that has just dropped its mirror acknowledges as soon as the coordinators hold the floor, and its own disk says so only later.
After a power cut, the lost coordinators were the only ones to know.

| option | why it lost |
|---|---|
| undo with no risk named | in that case an older block would be served silently |
| the partner leads | it may have been dropped long before, and all the readable later writes would go too |
| sync `map.known` before a lone write | a failover would wait for a sync |

**Tests.** `so_are_they_after_a_restore_that_names_them_as_a_risk` with real processes, and `a_spoiled_write_that_no_other_disk_has_is_a_risk_and_is_undone`.

**What failed.** A separate check broke the first form twice. It overlooked a disk that was being filled, and so undid acknowledged writes of which that one had good copies
(`a_spoiled_write_is_undone_only_if_a_half_filled_disk_lacks_it`). And `apply` refused a disk whose reads fail now and then, as its survey came out differently
(`a_read_that_fails_only_after_the_survey_does_not_stop_a_restore`). A survey now also tries each read eight times.

**Cost.** A survey reads those writes one at a time, and has three more fields. The start of such a shard takes the undo's 3.25 s.

## The second form

The floor is one bound for a whole shard, and that left gaps. Nothing was undone in a shard that was also merged. No risk was named for a spoiled write that a half-filled disk lacked,
if it had a later one. Reading the code showed two more. A leader's own torn write stayed unreadable, with no risk named, if no sound disk could lead in its place. And a merge left out a block
that had once been torn on its source, though it had been repaired and committed since.

**Fix.** A survey lists each write that it cannot read, on any disk, and the last 4,096 versions of a disk that is not complete. The plan names a risk for each that no other disk can supply. Those above the floor
that no other disk has stored go into the plan, and are [noted as torn](195-a-second-plan-undid-readable-writes.md). A merge already passed torn writes over. The heir of a loss now undoes its own before it merges, so the merge brings back any that
another disk has. That also holds for `accept-loss`. The floor is the leader's position again, so a read that fails only after the survey undoes nothing.

| option | why it lost |
|---|---|
| each source of a merge reads its last writes, and lists the readable | a passing error would undo a write that no plan had named, and the map has no field for a second bound |
| `apply` makes the holes itself | a second plan could no longer use the disk as it was surveyed |

**Tests.** `so_are_they_beside_a_half_filled_disk_and_in_a_restore_that_merges` with real processes, and the unit tests of `restore/shards.rs`.
Each of its three variants was run once alone against 53984cc, which has only the first form. With the partner half filled, the plan named no risk. In both that merge, all 171 spoiled blocks stayed unreadable.

**Cost.** The store is opened once more. A leader that undoes anything reads its disk again in full, as after `accept-loss`, and no longer waits 3.25 s.

**What is not undone.** A write that the floor covers, or that two disks have stored, was or may well have been acknowledged. If no disk can read it, the risk is named, and the block fails its reads until `recover`.
An earlier build's writes are undone too, if their disk kept the version before, which [0.2.0 did not](112-one-disk-spoils-an-unacknowledged-write.md).
A survey reads only the writes that are in doubt, so it is no scrub.

Found by: a separate check of the fix of 196.
