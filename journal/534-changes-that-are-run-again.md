# 534, 535: two interrupted changes failed when they were run again

**How it showed.** An `add-server` that took a drain back said "already has server 1", and might have issued no credential (534). An `add-coordinator --replaces K` said "there is no coordinator K", and left its draft (535).

**Cause.** Each knew an interrupted run only by a cluster file that was behind the map.

**Fix.** A server that has no working credential also counts as left by such a run, and so does a draft that lists just the present coordinators. If nothing was left to do, `add-server` still says that the cluster has the server.

**Tests.** `taking_a_drain_back_can_be_run_again_for_the_credential` and `a_change_that_was_interrupted_before_it_removed_its_draft_can_be_run_again`.

**What failed.** With the first form, `add-server` at such a server's own address, with `--replaces` naming it, only drained it. A tester of the fix found that.
The test is `a_server_with_a_revoked_credential_that_replaces_itself_is_not_drained`.

**Cost.** Where the authority is, `add-server` for a member whose credentials are all revoked or expired issues a new one, where it used to fail.

Found by: a tester of the operator's tools.
