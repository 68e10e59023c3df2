# 889: a gateway forgot that the coordinators had moved

**Found by** a review of a2ec272c, with `gateway_forgets_new_coordinators.py`.

**How it showed.** After all three coordinators had moved, block status and a large trim did not end in 40 s. They now take 0.5 and 0.9 s, as before the move.

**Cause.** Listings, and the wait after a detach, began from the cluster file as it was at the start.

**Fix.** Both take the coordinators that the running node knows.

**Test.** The script, in CI. It does not cover the detach. **Cost:** none.
