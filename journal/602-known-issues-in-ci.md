# 602: open bugs in CI, and faults that it never ran

**Expected failures.** Each open bug has a row in the README and a test in `tests/known_issues/cases.txt`. Where a deterministic test can show it,
that is marked `should_panic`, so its fix cannot pass unnoticed. The others are scripts on real processes, which depend on timing. Their runner reports
one that passes or breaks, and fails only if the README and the list disagree, so that chance cannot block CI.

**How it showed.** CI ran none of the eight lane faults, nor the second kind of damaged disk.

**Done.** CI runs seven lane faults and both kinds of damaged disk. The eighth is a case of 425.

**Left.** It runs one seed of `tests/promises`, `PROMISES_BUSY` only in that case, and no power cut of real processes. That is a fault of the tests, so it has no row in the README.

Found by: the review of 317d1f6.
