# 378: a rescued map that could not be set aside stayed for good

**How it showed.** `restore apply` had missed the host's notes, as in [374](374-a-restore-missed-the-rescued-map.md), and they were read-only at the coordinator's first start.
Later it started on an empty directory, took up the map from before the restore, and never voted. If all had restarted, nothing was served. No answer was wrong.

**Cause.** Only a start on a map that no leader had added to tried to set the rescued one aside, and a failure was only a warning.

**Fix.** After a failure, the file `restored` in the directory says where the restore began. Each start on a map that descends from that point tries again, and removes the file once it succeeds.
The warning now says to delete the rescued map.

| option | why it lost |
|---|---|
| refuse to start | read-only notes would keep a restored cluster down |
| set aside any rescued map of another history | that one may be the true map, and the directory a copy's |

**Test.** `a_rescued_map_that_the_first_start_could_not_set_aside_is_set_aside_by_the_next` failed before. It once failed on a busy host too, as it looked before that coordinator had started. It now waits for that.

**Cost.** None.

**Limit.** If the directory is lost before any start finds the notes writable, the old map is still taken up, unless the operator has deleted it.

A separate check tried this fix on real processes, and it held in both runs.

Found by: a separate check of the fixes to servers and coordinators.
