# An accepted loss ignored a newcomer

A shard's only current server lost its disk while copying to a newcomer. `accept-loss` merged only the partner's blocks, and the resync then erased
the newcomer's, which were the last copies.

The heir now lists every server that it would ask for a repair: its partner, the newcomer and the former holders. A former holder is told of an entry that awaits
a merge. It may hear of that late, so the heir repeats a question after 500 ms. A server that is to leave the shard and leads alone now links to the newcomer too.

The heir waits for each of them for as long as it takes, and shows `disk-behind` meanwhile. So `accept-loss` needs `--force` if any is silent.

| how to go on without one | verdict |
|---|---|
| Skip whoever has been away for some time | A server that restarts slowly would lose its blocks, with nobody asked. |
| A list of the forsaken in the entry | Changes the stored map. |
| **An order that takes them out of the entry** | Chosen. If the partner is among them, a holder that is left takes its place. They are marked absent, or the next plan would bring them back. |

Tests: the four `an_accepted_loss_` tests of `tests/tools/answers.rs`.

Cost: a new order in the coordinators' log, `GiveUpHolders`, and one more link during such a move.

`declare-lost --accept-data-loss` merges nothing, as it says. To keep a newcomer's blocks,
start the lost server on an empty directory and use `accept-loss`.

## Tried against it

| what | what happened |
|---|---|
| One source dies after the order, then another, and `--force` is repeated | The heir waits, and gives up only those that are silent then. `a_merge_outlasts_its_sources_and_a_repeated_force_gives_up_only_the_silent` |
| A silent holder returns while the question waits | By reading, it was given up all the same. The command now looks again after the answer. No test shows that. |
| The list of former holders has overflowed | Those left out were erased unread, with no word. The heir now [asks every server](141-restore-never-merges.md), and the command needs `--force` if any is silent or absent. `no_command_gives_up_a_holder_that_a_full_list_left_out` |
| A loss with every holder silent, a pairing, and a second loss | The newcomer brought back blocks that had been read as zeros, as the pairing cleared the entry's given-up range. It now lasts while there is a newcomer or a former holder. Each source applies it, unless its own disk was made equal after that loss. `a_second_loss_brings_back_nothing_that_a_newcomer_kept_from_the_first` |

## A holder that was given up

Banishment and the given-up range have [since been deleted](134-second-loss.md), with their tests.

It left no trace in the entry. If it was given the shard again before it had freed its old blocks, and a second loss was accepted before its resync ended, its writes came back.
No range can tell its versions from those that were merged, so it must free them first.

The coordinators now banish it: it stays absent, whatever `add-server` says, until all its lanes have freed every shard that has left it. It says so with the servers' revision, so a late word does not count.
Former holders that are released while the entry has a given-up range are banished too, as the range is then forgotten. A server that a list without overflow does not name now frees its blocks at once.

Tests: `a_second_loss_brings_back_nothing_from_a_holder_that_was_given_up` and `a_released_holder_of_given_up_writes_gets_no_shard_until_it_has_freed_them`.

Cost: the change `Released`, and such a server's resync starts from nothing.

If the list has overflowed, any server may be such a holder. A forced loss banishes all that are silent, and a release all that the shard does not involve, which calls off moves to them.
Tests: `a_released_holder_of_given_up_writes_is_banished_though_the_list_left_it_out` and `a_holder_that_the_list_left_out_takes_the_place_of_a_partner_that_is_given_up`.

Found by: the review of 317d1f6.
