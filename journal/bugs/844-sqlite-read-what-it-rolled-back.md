# 844: A woken writer read what it had rolled back

**How it showed.** After `ROLLBACK`, queries gave the undone values.

**Cause.** It was given the length of its successor's empty journal, so it undid nothing.

**Fix.** A writer confirms its lock as it measures a file.

**Test.** Case 844.

Found by an independent review of 0.4.0, whose case is listed under this number.
