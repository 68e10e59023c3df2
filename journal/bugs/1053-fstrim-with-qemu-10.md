# 1053: `fstrim` failed with QEMU 10

**Found by** a test that followed docs/nbd.md.

**Cause.** QEMU 10's FUSE export punches a hole only by fast zeros, which the gateway did not offer.

**Fix.** It offers them. Its zeros were always discards.

**Test.** `tests/cases/run 1053`. **Cost:** none.
