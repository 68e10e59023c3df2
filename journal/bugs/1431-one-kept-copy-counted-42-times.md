# 1431: a check counted one kept copy 42 times

**Found by** the simulator's seed 957, once [the window of notes](../notes-in-flight.md) had moved its timing: "s1 takes a write of shard 0 alone, though it fails every read".

**How it showed.** A lone primary's disk began to fail every read. It ordered a write 0.45 s later, when its trials had counted 17 of the 24 failures that make a verdict. Nothing was lost, as such a write is read back before it commits.

**Cause.** The check was wrong. It demands a verdict after 64 failures in a row, and leaves out blocks that are known to be damaged, as a server does.
But it knew those by their flaw, and the copy that an undone write has replaced gets none. One such copy was read again and again, and made 42 of the 64.

**Fix.** The check counts a kept copy's first failure only. Its limit, and every other read, count as before.

**Tests.** The seed is among the regressions. `those_runs_find_a_failing_disk_that_takes_writes_alone` shows that the check still finds both of its guards missing.
