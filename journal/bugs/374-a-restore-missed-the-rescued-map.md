# 374: a restore missed the map that a host had rescued

**How it showed.** The coordinators' directories vanished, and the cluster was restored as the manual says. A coordinator that was later started on an empty directory took up the map from before the restore, and never voted.

**Cause.** `restore apply` sets that map aside among the host's notes. The units name those with `ONECOPY_STATE`, which an operator's shell does not have, so it looked elsewhere.

**Fix.** A coordinator that starts on a map which a restore has just made sets the rescued one aside itself. Such a map's last entry has no leader.

| option | why it lost |
|---|---|
| put the variable in the recipe | an operator can still leave it out |
| set aside any rescued map of another history | that one may be the true map, and the directory a copy's |

**Test.** `a_rescued_map_that_the_restore_did_not_find_is_not_taken_up_after_it` failed before.

**Cost.** None. If `apply` missed the notes and the directory is erased before its first start, the coordinator still waits with "another history", until its directory is moved aside.

Found by: a separate check of the operator's tools.
