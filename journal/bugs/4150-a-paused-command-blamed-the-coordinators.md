# 4150: a paused command said that the coordinators were down

**Found by** the case of 2406, which failed in CI and then in two runs of two on a busy host.

**How it showed.** `volume replicate` was paused for 12 s. When it woke it failed with "no majority of the coordinators answers", though all three were sound. Nothing was lost.

**Cause.** A call had 10 s by the clock. If the pause began inside a call, the call woke with no time left, and gave up before its first try on a new connection. A slow host makes that likelier, as the command spends more of its time in calls.

**Fix.** A call waits in steps of 100 ms, and no step uses up more than twice that. So only the time in which the process runs counts.

A second reader found that the first form could apply an order twice: 1,024 other orders during the pause push its receipt out, and it then looks stale. So a stale order's outcome is unknown once the call has outlasted its timeout.

**Left.** The library's look-up of a volume still takes the time for its second try from the clock.

**What lost.** One more try if the call ends far past its deadline. A pause that ends just before the deadline would still leave it no time.

**Cost.** Ten wake-ups a second in a call that waits. A process that is starved to less than half of each step waits longer than its timeout.

**Tests.** `patience::tests`, and `tests/cases/run 2406`.
