# 1212: after a crash in a merge and a restore, a node's report stopped the shard

**Found by** a reading of `restore survey`.

**How it showed.** The heir of an accepted loss crashed while it merged, and the coordinators were then restored. The plan named no risk. A node read a merged block, and at the next change of primary the shard refused as `disk-behind`.

**Cause.** The survey looked for merged versions in the disk's gaps, as [198](198-merged-blocks-pass-for-lost.md) asks. But a merge comes before the term's mark, which makes that gap. Until then its versions lie past the position of a disk that counts as complete.

**Fix.** The survey counts those too. The plan takes such a version as proof of a later write, like a later position: it names the risk, merges the disks again, and starts the term past it.
Only raising the bound on accepted losses would have ended the refusal, but left the rest of the merge undone and unsaid.

`Store::fill_with_holes`, which only benchmarks use, gave its blocks versions in the gap before a shard's first term. It now forgets that gap.

**Tests.** `a_restore_after_a_crash_in_a_merge_names_the_risk_and_no_node_stops_the_shard` on real processes, `a_merge_that_was_cut_short_is_a_risk_and_is_made_again` and `no_block_has_a_version_that_its_shard_has_skipped`.

**Tried against it.** The new test of the survey might take an ordinary crash for a merge. An independent test killed every process under two NBD writers, on a volume and its clone, and restored from a backup that had neither the snapshot nor the clone.
Half of the 8 runs had two tiers, and half had restarted a server within 3 s before. No plan named a risk, and every acknowledged write was there.
