# 1004: storage RAM stays cold under `nbd --exclusive`

**Found by** the test of the libraries and NBD at 3899fcad. **Open.**

After a rolling restart, 0 of 896 blocks came back. By reading, `revoke_frame` notes every eviction of an attached pool as ungranted, so `surely_lacks` refuses their offers.
Only an engine keeps such buffers. Test: load/exclusive_gateway_stays_cold.py.
