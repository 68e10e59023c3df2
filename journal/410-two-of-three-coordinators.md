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

After a crash, or once a keeper has restarted, it still needs a leader or everybody. That cannot be mended. A coordinator that crashed may have helped the dead one to commit an entry
that the third never saw. If its disk was then set back, the two that run look exactly as they would if nothing had been committed.
