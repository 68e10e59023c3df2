# Two of three coordinators ran, and nothing failed over

One coordinator was dead, and another was restarted in good order. It stayed `recovering` until the dead one returned. A coordinator trusts no disk
after a start, and had two sources for its state: a leader, or all the others. With one other there is neither.

| option | verdict |
|---|---|
| Trust a disk that says that it was closed in good order | A backup of a stopped coordinator says so too. |
| Compare the disk with the host's note | The note goes back with a snapshot of the host. |
| Leave the state with every peer, and take it from any | Two later processes could each start from another peer's copy, and the second would forget what the first promised. |
| **Leave it with named keepers, who must all vouch** | Chosen. |

A coordinator that stops sends its vote and its log to half of the others, the first that answer. They hold that in memory. Its next process starts from it, whatever its disk
holds, if all of them still run and have heard from no process of it in between. Any other way to a vote also reaches one of them: catching up from a leader takes answers from more than half
of the others, and a start with none voting from all. So a deposit that is still vouched for is everything that the coordinator has ever promised. No disk is believed.

`one_that_stopped_in_good_order_makes_a_majority_again_on_any_disk` runs it in the coordinators' simulator, with old and empty disks and through storms. Without `DepositServesOnce`
an acknowledged volume is lost. `one_that_stops_in_good_order_gives_a_lone_leader_its_majority_back` runs real processes.

A stop takes up to 2 s longer if peers are silent, and a keeper holds one more copy of the map. Coordinators have three new requests.

After its host has crashed, or once a keeper has restarted, it still needs a leader or everybody. That cannot be mended, though [a kill can](../watermarks.md). A coordinator that crashed may have helped the dead one to commit an entry
that the third never saw. If its disk was then set back, the two that run look exactly as they would if nothing had been committed.
`a_power_cut_leaves_nothing_to_vouch` loses a volume if such a disk is trusted.

Call the dead one A, the restarted one B, and the third C. Each way to use what C knows was weighed, and each lets an old disk vote:

| option | the run that defeats it |
|---|---|
| Trust B's disk if it has all that C has seen B store | C is cut off, A and B commit an entry, and B's disk goes back to the moment of the cut. |
| Trust C if it led until B fell silent | C cannot tell B's crash from a cut, behind which A and B have elected A. |
| Trust C if B is back within an election's timeout | The new B may be a copy. The old one runs on behind a cut with A, and there are two majorities. |
| Trust B's disk if its host has not rebooted | A directory can be put back on a running host, together with any note of that host. |
| Have B store each vote and entry with C before it answers | Then A and B commit nothing without C, and one failure stops the map. |
| Ask the servers how far they have seen the map | An order that only an operator saw acknowledged, such as a revocation, is lost. So is a takeover that only an absent server heard of. |

Five coordinators outlast this pair of faults.

## Tried against it

Stops, crashes and old disks that race among five coordinators lost nothing (`stops_and_restarts_that_race_lose_nothing`). Two scripts broke it.

- **After a change of the set, an empty disk got no deposit.** The process learns of the set under one run and recovers under another, so its keepers counted two
  processes. They now count only requests within their own set. `one_that_stopped_in_good_order_makes_a_majority_again_after_the_set_has_changed` shows it.
- **A process that had been replaced lost a volume.** It was frozen, and one peer still found it at the address. The replacement voted without that peer's dial back.
  The old process woke, left its outdated state with that peer, and the two made a majority. Now a majority must have found the new process
  (`a_replacement_votes_only_once_a_majority_refuses_the_process_before_it`). The cost: one of three waits until both others can dial it.

If the address later led back to the old process, its peers took it back, and it voted on what it had in memory. That needs no deposit: see
[163](163-replaced-coordinator-votes-again.md).

Found by: the review of 317d1f6.
