# 3505: NBD called a clone's lost blocks zeros

**Found by** an independent test of 0.6.0.

**How it showed.** Block status called 1,024 unreadable blocks holes, so `qemu-img convert` copied zeros. A long write of zeros succeeded, and they still failed.

**Cause.** The gateway trusts the listing of [2305](2305-a-clones-lost-blocks-became-zeros.md).

**Fix.** That of 2305, so a gateway of 0.6.0 is mended too.

**Test.** `tests/cases/connectors/nbd_calls_a_clones_lost_blocks_zeros.py`, with `status` and `zero`.
