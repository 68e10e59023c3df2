# `status` said healthy while every call was refused

**How it showed.** A pair learnt [late](191-a-late-loss-was-forgotten.md) that it had lost a write, and refused all calls. `status` warned of that, but its verdict was healthy, and `status --wait` exited 0.

**Cause.** The verdict went by the map, which still had both disks in sync.

**Fix.** A shard whose primary is behind counts as unprotected, so the verdict is unavailable. `ok-to-stop` had the [same fault](539-ok-to-stop-while-behind.md).

**Test.** The end of `a_late_claim_stops_a_whole_pair_unless_its_signer_is_revoked`. Without the fix, it waits in vain for that verdict.

Found by: a separate check of the fix of 191.
