# 219: coordinators forgot what 0.2.0 had revoked

**Shown by** a plain upgrade from 0.2.0. A revoked administrator deleted volumes in 3 of 3 runs, while `credential list` said "revoked". Servers did refuse it.
A `restore` from a current backup of 0.2.0 made the credential valid again, in 3 of 3 runs, and named no risk. Both needed a revocation that no snapshot had yet.

**Cause.** An entry of format 1 is converted to its result, an `Overwrite`. The list of revocations that a start and a restore take from a log knew only today's `Revoke`, and so did the state machine.

**Fix.** That list includes those of an `Overwrite`, and the state machine passes the set on whenever it has grown. It costs nothing.

**Test.** `revocations_count_though_no_snapshot_has_them` reads a log that 0.2.0 wrote, and fails without the first part. The second part has no test of its own. Both first cases now refuse the credential, in one run each.
A second check had a coordinator down, emptied or restored, and each refused it in 6 of 6 runs.

Found by: a separate check.
