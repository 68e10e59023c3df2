# 319: three things that a removal or a restore left behind

| what showed | cause and fix | test |
|---|---|---|
| A removed server that was added at its old address was refused | It kept its revoked credential. `add-server` now issues one if none is usable, where it has the authority. | `a_removed_server_that_is_added_again_gets_a_new_credential` |
| After a restore, an emptied coordinator held another history | Its host still had a map that it had rescued earlier. `restore apply` now renames that note to `.parted`. | `a_map_that_was_rescued_before_a_restore_is_not_taken_up_after_it` |
| `restore apply` refused a killed store of 0.2.0 as changed since its survey | Its `last_volume` differed. By reading, a journal can name a volume that has no block left, and the survey's conversion drops it. A lower one is now taken. The original case was not repeated. | `a_disk_that_has_since_forgotten_an_empty_volume_is_still_the_surveyed_one` |

Cost: none.

Found by: a separate check of the operator's tools.
