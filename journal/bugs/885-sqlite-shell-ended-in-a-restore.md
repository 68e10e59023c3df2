# 885: The shell was ended as it restored a dump

**How it showed.** It exited with status 1 after waiting for a reader.

**Cause.** A busy lock counted as a dump's failure.

**Fix.** A refused write lock does not count.

**Test.** Case 885.

Found by an independent review of 0.4.0, whose case is listed under this number.
