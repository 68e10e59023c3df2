# 1058: a second `detach` claimed that another engine had taken over

**Found by** a reading of the library, in a check of clients' records against the promises.

**How it showed.** The coordinators' disks stalled, so `detach` timed out, and its order applied later. The next call failed with `Superseded`, though no other engine had run.

**Cause.** Each call made a new order, which was refused as the attachment had ended.

**Fix.** All of an engine's calls use one order's id, so the coordinators answer from its receipt.

**Test.** `second_detach_says_superseded.py`. **Cost:** none.

**Left.** The coordinators keep 1,024 receipts. After that many other orders, the second call gives `Superseded` as before.
