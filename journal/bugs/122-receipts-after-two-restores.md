# A restored node's retry found an old receipt

**How it showed.** In the simulator a node was restored twice, and discarded the same block each time. On 9 of 40 seeds the second
discard was acknowledged and never applied.

**Cause.** Both had the same number, block and nanosecond, so the retry of the second matched the receipt of the first.

**Fix.** Two checks, of which each is enough in that scenario:

- A retry names a version that the shard had reached before its first attempt. A receipt at or below that is another write's. This is
  exact, but a node that is restored with its memory may know only of versions from before the old receipt.
- So the moment of the first attempt is also mixed with 32 random bits from the kernel.

A match now needs a restore of the memory, the same nanosecond, and a kernel that repeats its random numbers after a restore.

**Test.** `nor_if_its_clock_shows_the_same_nanosecond`, in the simulator's `guards`, runs the 40 seeds with either check alone.

**Cost.** One call of `getrandom` for each write.

**Tried against it.** Two older tests now switch the new check off to show their own guard. Each still runs its scenario with every check on, and
still fails without its guard, so both are as strict.

Found by: the review of 317d1f6.
