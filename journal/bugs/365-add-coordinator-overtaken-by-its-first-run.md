# 365: `add-coordinator` was overtaken by its own first run

**Shown by** seed 104000018 of [the sixth check](../promise-check-6.md), once. The command was killed with its order on its way, and run again 2 ms later.
The first change took effect. The second run drafted another coordinator at the same address, and waited for it to start until it was killed.

**Cause**, from the code alone. It asked for the set and then for the highest id. A commit in between made it take its own draft for an outdated one.

**Fix.** It asks for the set last, and counts that set's ids too. It costs nothing.

**Test.** None. The hang did not recur in 38 staged tries and 85 more episodes, so neither the cause nor the fix is confirmed.

Found by: the check of the promises under load.
