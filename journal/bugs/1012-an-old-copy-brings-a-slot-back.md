# 1012: An old copy of the directory brought a dropped slot back

- **Found by.** The test of [827's fix](827-files-that-were-brought.md), in 2 of 2 runs.
- **How it showed.** The slot was back after a clean stop, and decoded 0 of its 100 inserts.
- **Cause.** That fix kept the unknown slots of any directory with the last run's id. A copy from the middle of that run has the id too.
- **Fix.** They are kept only if the directory's `pg_control` is that of the clean stop. A removal is flushed before `pg_control` is brought up to date.
- **Test.** `tests/cases/run 1012`. Patroni's case of 827 covers the slots that must stay.
- **Cost.** One more flush of a directory at each start.
