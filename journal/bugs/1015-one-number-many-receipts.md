# 1015: one credential erased another volume's receipts

**Found by** a test of the leads on credentials, with `one_number_erases_others_receipts.py`.

**How it showed.** 44,800 discards, all numbered as their writer's oldest open write, took a second. Another volume's retry then ended as "outcome unknown".

**Cause.** A writer's oldest open write is exempt from the limit on receipts, and any number of writes could claim to be it.

**Fix.** Only the first write of that number is exempt.

**Test.** The script, in CI. **Cost:** none for the library, which uses a number once.

**Left.** Over 5,120 node ids do the same, which is 402.
