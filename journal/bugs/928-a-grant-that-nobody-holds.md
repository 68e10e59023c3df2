# 928: an engine's timed-out `take` left a grant that nobody held

**Found by** a review of a2ec272c, with `timed_out_take_leaves_a_grant_that_nobody_holds.py`.

**How it showed.** The blocks had left storage RAM, and `where` named an engine that had no buffer for them.

**Cause.** The node installed a frame for a reply whose callers had all given up. A pool keeps the bytes then, but an engine's register has none.

**Fix.** It gives such a grant back, with the bytes if they came from storage RAM. So it does for a `claim`.

**Test.** The script, in CI. **Cost:** none.

**A second form,** found by a reading of that fix. Any later call of the block, such as a `settle`, made the node keep the frame. Now only the callers of the answered request count.
`a_take_that_timed_out_leaves_no_frame_for_a_settle_behind_it` shows it.

**Left.** A write that timed out still gets its frame, as the engine may well keep that buffer.
