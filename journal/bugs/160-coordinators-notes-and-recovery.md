# Three gaps in the coordinators' recovery

**A host's note could hide a commit.** It was synced four times a second. After a power cut, a majority of unmounted directories could then
take the map of one disk that lacked the last commits, and shut the true disks out. A sync before each commit would close that, but every
write waits for a commit. So a second note names the host's boot while the coordinator runs, and an orderly stop syncs the first and removes it.
Under another boot's name, the note of the last commit stands for any later point, and the empty majority waits. The periodic sync is gone.
The cost: if a power cut also destroys most of the coordinators' disks, the operator deletes the `.mark` notes before one good disk is enough.
`a_host_that_lost_power_does_not_trust_its_note_of_the_last_commit` shows it.

The note is still written just after a commit is applied. To miss it, every coordinator must be killed in that moment, and most lose their disks with no reboot.

**A set that had ended could start again** on disks from before the change. Each host now notes where the set last changed, once its disk has that.
A start with none voting hears from every member, and takes no map of that history that lacks the point. `a_set_that_has_ended_does_not_start_again_on_old_disks`
shows it. If the notes of all those hosts go back too, nothing is left that could know: that is a copy of the cluster, which servers refuse by its epoch.

**Three checks had no test.** Random storms never reach them, so `sim/restarts.rs` scripts each, and each has a guard.

| check | without it |
|---|---|
| A leader commits before it hands out its image | No majority refuses a candidate that the restarted one may have voted for. |
| A start with none voting takes the highest vote | A coordinator is back in a term before one in which it may have voted. |
| It asks twice | It misses an entry that passes between two peers during its round. |

The first two tests check that state, and do not play on to a split history. The third check turned out to be made twice: the later round that has the
peers dial back uses the same connections, and fails if one has restarted. Its guard switches both off.

## Tried against it

A host's note of the set may be older than any author that the ledger remembers. From reading `has_passed`, such a note passes, so it keeps no later start waiting.
The storms' new `Stop` fault changes what each seed does, so the three pinned seeds of `entries_after_the_end_of_a_set_keep_nobody_from_the_next` were tried
without their fix, and the test still fails. [One more gap](410-two-of-three-coordinators.md#tried-against-it) was in how peers find a restarted coordinator.

Found by: the review of 317d1f6.
