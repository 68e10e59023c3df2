# 1004: storage RAM stayed cold under `nbd --exclusive`

**Found by** the test of the libraries and NBD at 3899fcad.

**How it showed.** After a rolling restart, 0 of 896 blocks came back. Now all do.

**Cause.** Every eviction of an attached pool was noted as a buffer without a grant, so the node refused each offer of it.

**Fix.** Only an engine keeps such buffers, so only its node notes them.

**Test.** load/exclusive_gateway_stays_cold.py, in CI. **Cost:** none.
