# An heir that went back to its old disk skipped the merge

**Shown by** killing the heir of `accept-loss` as its merge ended, and starting it on the same old disk. It overwrote its partner's newer blocks, and 56 of 64 reads were stale.

**Cause.** The heir's proposal to lead ended `awaits_merge`, but the floor stayed zero until the term's mark was witnessed. The old disk passed that floor.

**Fix.** The term's first floor ends `awaits_merge`. From then on the old disk is behind.

**Test.** `an_heir_that_goes_back_before_its_first_floor_merges_again`. With the proposal ending `awaits_merge` again, it reads an old block.

**Cost.** An heir that restarts within that one commit merges again, and needs its partner for that.

Found by: a separate check of the core.
