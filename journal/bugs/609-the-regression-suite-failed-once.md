# 609: PostgreSQL's regression suite failed once in CI

**Found by** CI, on the code of 3899fcad. It failed after 60 s, which is about a whole run, and its output was lost.

**It did not repeat.** The same test passed 40 of 40 runs at 45026fe7, on four cores beside compilers and other tests. So the cause is not known. Two candidates are closed:

- [860](860-commit-in-a-checkpoint.md), a crash on a commit during a checkpoint, which the suite's parallel groups can stage.
- Synchronized scans. With 8 MB of buffers `tenk1` counts as large, so a scan may begin where another is, and give its rows in another order.
  PostgreSQL's own 027_stream_regress.pl turns them off for that reason, and this test now does too.

A failure now keeps its diffs and log, and CI's output ends with the output of each test that failed. The doc tests used to come after it.
