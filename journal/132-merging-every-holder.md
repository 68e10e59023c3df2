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

Left open: holders that a full list has left out are not asked. `declare-lost --accept-data-loss` merges nothing, as it says. To keep a newcomer's blocks,
start the lost server on an empty directory and use `accept-loss`.
