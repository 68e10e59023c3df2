# 843: Messages were written into a snapshot

**How it showed.** Rows held the text of an error.

**Cause.** The snapshot's file got descriptor 2, which the program had closed.

**Fix.** The file is moved above the standard streams.

**Test.** Case 843.

Found by an independent review of 0.4.0, whose case is listed under this number.
