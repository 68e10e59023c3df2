# A replaced coordinator voted again when its address led back to it

A coordinator was frozen, and another process took its address. The replacement helped to commit a volume that one peer missed. Then the address led to the old
host again, and the old process woke. It and that peer made a majority, and the volume was lost.

A peer took any process that it found at the address. It also never checked who answered its own requests, so it counted the old process's vote without any dial back.

## The fix

- A coordinator remembers the runs that have answered at each address. When another run answers there, the earlier ones are replaced for good.
- An answer replaces only runs that were known before its request was sent. So a late answer from a dead process cannot shut its successor out.
- Coordinators pass on what they know with their progress, so one that restarts learns it again before it votes.
- Each answer names its run. Neither a request nor an answer of a replaced run counts.
- A process that hears that it was replaced exits. Started again, it catches up like any other. Recovering in place was not tried.

`a_replaced_process_that_gets_its_address_back_does_not_vote` shows it in the coordinators' simulator, also after the peer has restarted. Without `MajorityVetsSuccessor`
both scripts lose the volume. Every script fails if a coordinator exits as replaced though no second process plays its part.

More seeds showed a race in the deposits, in which no run was refused. A request of the stopped process reached its keeper after one of the next process. The keeper counted a third
process and dropped the deposit, so the coordinator waited for the dead one. A keeper now ignores the depositor's late requests
(`a_late_request_of_the_stopped_process_does_not_void_its_deposit`).

## What it cost

Answers between coordinators begin with the run, `Progress` carries the known runs, and `Dismiss` is a new request. Nothing on disk changes. Each restart adds about 10 bytes to
`Progress`, until the set changes or all stop at once. If an address leads to a copy for a moment, the original exits, and must be started again.

## After a restart of all, and leases

The runs are known only in memory. If all the running coordinators restarted at once while the old process was frozen, none remembered it, and it voted when its address led back to it.
It also promised leases until a peer told it that it was replaced. With a peer that had missed the end of a term, it made a majority for the deposed primary.

- Each voter has a lineage: its run, and the lineages of the voters that it heard as it recovered, or all the runs if none voted. Sound voters always share a run, and `lineage.rs` has the proof.
  Two voters introduce themselves, and refuse each other if they share none. One that recovers hears only the more advanced of two such.
- A promise names its run and the voters that its giver has met. A server counts only givers that all name each other.

Tests: `a_process_that_was_replaced_before_all_restarted_does_not_vote` and `a_replaced_process_that_reaches_no_peer_gives_no_lease`. They fail without `VotersShareLineage` and `GiversKnowEachOther`.

| what lost | why |
|---|---|
| The runs on disk | A copy of the cluster would take the original's for replaced, and a start would wait for its peers' disks. |
| An introduction on each connection | The extra round trip made a resignation slower than its test allows. |
| The replaced runs in each promise | It grows with each restart, and nobody knows them after a restart of all. |

Cost: the request `Introduce`, about 10 bytes of lineage for each restart, and up to 50 bytes in a promise. Two coordinators that have been cut from each other since one started make no lease together.
A recovering giver now has no fellows, so the test of `GiverHasCaughtUp` turns both guards off. A majority that was all replaced, and all gets its addresses back, is a cluster that was set back.

## Tried against it

Sets of three and five ran as real processes for about a minute, twice each, while volumes were created. They went through bursts of kills and restarts, pauses, empty disks,
41 restarts of all and 68 changes of the set. No coordinator exited as replaced, and all 1,689 acknowledged volumes remained.

A copy at another address disturbed nothing. When the address led to it for half a second, the original exited, and rejoined once it was started again.

`Progress` would need over 13 million restarts, with no change of the set and no stop of all, to pass a frame's 128 MiB.

Found by: a separate check of the fix for 160.
