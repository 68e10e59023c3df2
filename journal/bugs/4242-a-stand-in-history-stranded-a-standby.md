# 4242: A stand-in history stranded a standby that read the archive

- **Found by.** An independent test of the fix of [4104](4104-a-crash-in-the-first-start-skips-a-timeline.md).
- **How it showed.** A drill had claimed timeline 2, so the real failover took 3. Another standby found only the stand-in for 2 in the archive, headed for that, and then refused 3 until it was restarted.
- **Cause.** PostgreSQL archives histories in rising order, and a standby heads for the last one before the first gap.
- **Fix.** The archiver holds a history back while the next is due. So the real one goes first, and the lowest stand-in closes the gap. It reads that from the archive's status files, so a crash changes nothing.
  Leaving the stand-ins out was no option, as a standby or a recovery that reads only the archive would never get past the gap.
- **Test.** `tests/cases/run 4242` checks the order, also after a lost host. `tests/cases/run --slow 4242` has the standby.
- **Cost.** One more scan of the status files for each history that waits.
- **What is left.** A stand-in that the archive refuses no longer holds the one below back, as the archive may have a history of that name for good.
  So if a passing failure hits just that file, and two or more numbers were passed, a standby can still head for the lower one. A restart mends it.
