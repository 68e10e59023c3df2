# 1490: the library asked about a call that had ended, and panicked

**Found by** [the promise check](../promise-check-13.md), once in 26 rounds, during power cuts. No release had it.

**How it showed.** One node's background thread panicked with `invalid key`, and 38 of its calls never ended. No answer was wrong.

**Cause.** Late recall's `keeps_frame` asks whether a write's caller is tied to a socket. It took a write without a number for a first attempt, whose call is open.
But a write that is given up stays in its queue if reads ride on it. If the server then turns it away as busy, it loses its number and is sent again.
The backtrace shows the question. The way there was read in the code.

**Fix.** A write that is given up keeps no frame.

**Test.** The simulator's `is_tied` now asserts that the call is open, in every run. **No scenario reaches this state yet:** 2,000 seeds passed without the fix, and so did staged kills, resets and hand-overs.
