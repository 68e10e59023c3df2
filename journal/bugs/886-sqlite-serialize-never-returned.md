# 886: `sqlite3_serialize` never returned after a pause

**How it showed.** It hung in an exclusive transaction.

**Cause.** The call cannot fail, and a writer had no snapshot.

**Fix.** A writer copies what it has spilt as pages are counted, and reads on from that and the ring.

**Left.** It still waits if the ring comes round during the call, or a block is damaged.

**Test.** `a_spill_that_fails_spoils_no_image_and_keeps_no_writer_out`.

Found by an independent review of 0.4.0, whose case is listed under this number.
