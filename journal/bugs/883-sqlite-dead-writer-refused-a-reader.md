# 883: A dead writer refused a reader's writes

**How it showed.** They failed about 30 times.

**Cause.** Silence was counted only in reads of the control block.

**Fix.** Successful renewals count it too.

**Test.** Case 883.

Found by an independent review of 0.4.0, whose case is listed under this number.
