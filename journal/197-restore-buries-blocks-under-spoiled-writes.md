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

**Tests.** `so_are_they_after_a_restore_that_names_them_as_a_risk` with real processes, and `a_spoiled_write_that_no_other_disk_has_is_a_risk_and_is_left_above_the_floor`.

**What failed.** A tester broke the first form twice. It overlooked a disk that was being filled, and so undid acknowledged writes of which that one had good copies
(`a_spoiled_write_that_a_half_filled_disk_has_is_not_undone`). And `apply` refused a disk whose reads fail now and then, as its survey came out differently
(`a_read_that_fails_only_after_the_survey_does_not_stop_a_restore`). A survey now also tries each read eight times.

**Cost.** A survey reads those writes one at a time, and has three more fields. The start of such a shard takes the undo's 3.25 s.

**Limits.** The risk is named, but nothing is undone, if an earlier release left the writes (112), or if the shard must be merged for another reason. No risk is named for a spoiled write that a half-filled disk lacks, though it has a later one. Such blocks fail their reads until `recover`, as after any merge of a rotten copy.

Found by: a tester of the fix of 196.
