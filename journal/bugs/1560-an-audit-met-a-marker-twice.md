# 1560: an audit took a snapshot's start and end for diverged mirrors

**Found by** `chaos --mixed full`, in a run with a frozen server: "the mirrors of shard 152 differ in region 251", and five more shards. The next audit was clean.

**How it showed.** `audit` failed, and sent the operator to the runbook for damage. No data was wrong.

**Cause.** The two regions were those of one snapshot's markers. The audit first read the disks' digests while those markers were on their way, and then waited 5 s for the frozen server.
Its second reading fell between the two servers' dropping that snapshot. A digest is an XOR, so both readings gave the same difference, and the same difference after 4 s counted as proof.

**Fix.** The 4 s of a difference between disks count from its second sighting. The readings after that follow each other closely.

**Test.** The last case of the test of digests in `tools/inspect/src/findings/tests.rs`.
