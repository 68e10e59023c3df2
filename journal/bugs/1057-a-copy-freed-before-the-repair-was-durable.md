# 1057: a former holder freed the last durable copy of a block

**Found by** simulator seed 10000005937.

**How it showed.** Both members repaired a lost block from a former holder, and released it while their disks had yet to sync. A power cut of both would then have lost the block.

**Cause.** A repair is published as it is staged, and the release went by the count of published damage.

**Fix.** A lane with a repair that is not yet durable frees no copy, and says so in its heartbeats, as a suspect disk does.

**Test.** That seed, in `seeds.rs`. It was not staged on real processes.

**Cost.** A release waits for one more commit. A mirror of 0.4.0 does not say it, so then only the primary's repair is sure to be durable.
