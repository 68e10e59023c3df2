# Cases whose set-up had to change

Three changes in the product stopped the set-up of ten older scripts: `restore` always asks for `--accept-data-loss`, a disk stays suspect until it is cleared, and calls wait without the coordinators.
Unmended, some failed. Three of `restore`'s passed for nothing, since they took any refusal for a named risk. So a refusal in a set-up must stop a case, and not pass it.

| scripts | change |
|---|---|
| `one_bad_disk`, `smeared_backup` | Run `clear-suspect` once the disk has been reread, as the runbook says. The first also asserts that the sound disk is never suspect. |
| `restore_forgets_added_server`, `restore_ignores_proof_of_later_writes`, `restore_misses_added_server` | Give `--accept-data-loss`, and look for `AT RISK` in the plan. The first and the last still accept a refusal too. |
| `restore_forgets_revocations_and_names`, `restore_planned_twice`, `restore_undoes_unfinished_shrink_and_import`, `restore_lets_revoked_credential_in` | Give `--accept-data-loss`. |
| `delete_returns_while_nodes_go_on` | Its node's calls time out after 1 s, as they now wait without the coordinators. |

Others needed a change for reasons of their own:

| script | change |
|---|---|
| `lib/wire.py`, `readonly_calls_fill_coordinator_memory` | They send the hello of [the wire format](../docs/wire-format.md), which names a range of versions. |
| `grey` | Its last node makes no writes. It had repeated the first one's values, which [passes for a wrong block](a-links-rate.md). |
| `pg_stays_down` | Its insert runs on a thread of its own. With the WAL on the volume, that insert waits for the very space that the script frees after it. |

`discard_again_on_full_disk` stopped in 2 of 4 runs at its set-up's check that `status` shows `disk-full`, and in none of 10 that would have printed the details.
A full store gives some space back by itself now and then, which is the likely cause.
