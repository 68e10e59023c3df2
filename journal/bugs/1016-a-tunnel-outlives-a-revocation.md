# 1016: a relay's tunnel outlived its opener's revocation

**Found by** a test of the leads on credentials, with `tunnel_outlives_a_revocation.py`.

**How it showed.** 5 s after `revoke`, the tunnel still carried a connection that had a valid credential of its own.

**Cause.** The relay kept only the opener's name.

**Fix.** It keeps the pass, and checks that at each tick and at a revocation.

**Test.** The script, in CI. **Cost:** one check for each tunnel and tick.
