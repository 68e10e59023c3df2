# Calls that never returned

**How it showed.** With `Driver::Background`, a read after a close or a takeover waited for ever. So did `prefetch` of an open range.

**Cause.** Callers left their lanes to the background thread, which had ended. A caller that had served a lane for long enough did the same
with either driver. `prefetch` skipped blocks past the end, one by one.

**Fix.** Whoever hands a lane off then looks whether the node is closed, and if so serves it. `prefetch` stops at the end.

**Tests.** `tests/client/endless.rs`.

**Cost.** `prefetch` leaves out any blocks that follow one past the end.

**Tried against it.** A second reading of the change found no way round it, and its tests still pass.

Found by: the review of 317d1f6.
