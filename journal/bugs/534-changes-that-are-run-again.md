# 534: an interrupted `add-server` failed when it was run again

**How it showed.** One that took a drain back said "already has server 1", and might have issued no credential.

**Cause.** It knew an interrupted run only by a cluster file that was behind the map.

**Fix.** A server that has no working credential also counts as left by such a run. If nothing was left to do, `add-server` still says that the cluster has the server.

**Test.** `taking_a_drain_back_can_be_run_again_for_the_credential`.

**What failed.** With the first form, `add-server` at such a server's own address, with `--replaces` naming it, only drained it. A separate check of the fix found that.
The test is `a_server_with_a_revoked_credential_that_replaces_itself_is_not_drained`.

**Cost.** Where the authority is, `add-server` for a member whose credentials are all revoked or expired issues a new one, where it used to fail.

Found by: a separate check of the operator's tools.
