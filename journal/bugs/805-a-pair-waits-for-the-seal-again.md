# One spoiled block cost other acknowledged writes

**Found by** an independent review of 0.4.0: cases loss/one_spoiled_block_costs_a_whole_commit.py and loss/unanswered_write_buries_an_acknowledged_one.py.

**Shown by** killing a pair just after 64 writes, and spoiling one block. Up to 60 intact ones were lost. In a second form, the mirror lost its last head,
and a torn write on the primary then buried the acknowledged version under it, which `recover` did not offer.

**Cause.** Since 0c1d5a8c [a pair did not wait for the seal](../a-pair-does-not-wait-for-the-seal.md), and a start drops a whole unsealed commit over one wrong block.

**Fix.** Every record waits for its seal again, and the rules for parting are gone. `recover` also asks each server for the newest version that a write has replaced.

**Tests.** The simulator's checker demands that all a caller has seen is sealed on every in-sync disk. `no_acknowledged_write_is_in_a_commit_that_a_start_may_drop` fails without
`RecordsAwaitSeal`, and the other tests of seals.rs turn that guard off to get the disks that 0.4.0 left. The store has `and_the_newest_version_under_a_write_without_knowing_its_number`.

**Cost.** One more flush for a write. Skipping it had saved 11% of a lone write's time.

## A commit that 0.4.0 left unsealed

The first start after 0.4.0 still dropped such a commit whole, as nothing in the store tells a spoiled block from a tear. The coordinators can: they witnessed each write before it was acknowledged, and only after the disks in sync had flushed it.

**Fix.** Before version 6, a start whose last commit looks torn first asks them. If a floor covers one of its writes, the commit stays, and its wrong blocks are damaged.
Keeping every such commit was not tried: a power cut that tears one write on both disks would then cost that block.

**Tests.** `a_spoiled_block_on_each_disk_costs_no_write_that_was_acknowledged_unsealed`, on a cluster that 0.4.0 stored, and the store's `a_wrong_block_costs_no_other_of_an_unsealed_commit_that_is_known_to_be_flushed`.

**Cost.** Before version 6, each start reads its last commit twice. One that finds it torn opens its store only once the coordinators answer.

## The wrong coordinators were asked

A test of the operator's tools found by reading that the start believed any coordinators. Staged with ones of another history, both servers dropped the commit before they refused the map, and the true ones then found the disks behind.

**Fix.** It asks only coordinators whose history passes through its bookmark. That costs such a start one more map. The test is `nor_if_the_servers_first_meet_coordinators_of_another_history`.

**Left.** A backup that every bookmark passes is [103](103-a-witness-for-every-commit.md)'s case. The other forms are not silent.
With the coordinators lost too, `restore` has nobody to ask. It drops the commit and [names the shard](806-restore-dropped-an-unsealed-write.md). A commit whose head or journal page is spoiled in both copies cannot be kept.

## A server that was out of sync dropped it

**Found by** a test of the store at 77e02035. Each disk had spoiled another block of the commit. One server was declared lost before its first start, then dropped the commit, and so the only good copy of one block.

**Fix.** It also keeps a commit of 0.4.0's that a floor has passed, if it is in sync in no pair of that commit's shards. A true tear then loses nothing: a resync replaces it, or a lone server undoes it.
In such a pair, only a write that was witnessed there keeps the commit, since a tear on both disks would cost its block.

**Test.** `nor_if_one_server_returns_only_after_it_was_declared_lost`.

**What failed.** At first it kept any release's commit. A test of the fix showed that one power cut before the finalize then made a sound disk suspect.
A start's label now shows that this release made it, which `a_server_that_is_out_of_sync_keeps_only_an_earlier_releases_commit` checks. One of 0.4.0's labels in 65,536 looks the same, and its commit is dropped as before.

**Cost.** If the power fails under 0.4.0, and the next start is this release's, a true tear counts as damage. The disk may then need `clear-suspect`.

## A survey drops it

**Found by** a test of that fix. With a survey before the first start, 1 of 16 blocks was lost, and `status` said so.

**Cause.** A survey is made for lost coordinators, so it asks none, and the disk alone cannot tell rot from a tear.

**Fix.** A survey of such a store opens it over an overlay that keeps every write in memory, with the commit kept. So it decides nothing, and a start still asks the coordinators if they come back.
`restore apply` is what keeps the commit on the disk, and the plan undoes the writes that no disk can read.

| option | result |
|---|---|
| The survey keeps the commit on the disk (a trial of +5 -2 lines) | It ended the expected failure. But with one block torn on both disks, both surveyed and no plan, the pair committed the torn write, and `recover` offered nothing: the version before was freed. The trial had guessed that `recover` would do. |
| A leader undoes a torn write above the floor that its partner has too | A change to the protocol, for one earlier release. |
| Every survey runs over the overlay | A survey of format 1 would hold a whole new journal in memory, and `apply` would convert again. |
| Only a store in doubt does | Chosen. |

**Tests.** `nor_if_that_server_is_surveyed_before_its_first_start`, `nor_if_the_coordinators_are_restored_before_it`, `a_survey_leaves_such_a_commit_for_the_next_start_to_judge` and `a_plan_undoes_a_write_of_it_that_is_torn_on_both_disks`.
