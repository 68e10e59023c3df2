# 1062: A stray history could not be deleted

- **Found by.** A run of crashes and promotions that ended on one.
- **How it showed.** The instance could never be a standby again: `requested timeline 2 is not a child of this server's history`.
- **Cause.** As on files, a promotion that is cut short [leaves such a history](832-host-lost-in-a-promotion.md). But each start made a deleted one again.
- **Fix.** It stays deleted if the directory ran last, and the instance has no use for it: its timeline is past the last checkpoint's, and past that of every segment that recovery could read.
- **Test.** `tests/cases/run 1062`, which fails without the fix.
- **Cost.** None.

## On a standby

- **Found by.** A test of that fix, which crashed a real promotion.
- **How it showed.** The deleted history came back, and a true one that was copied in was replaced. The standby never followed.
- **Cause.** A promotion stores the new timeline's first file before its history. Each start made that file again, and then counted it as one to replay.
- **Fix.** The file is made only once the timeline has WAL past its switch. After a clean stop, an unused history may also be replaced by one that is well formed.
- **Test.** `pg_standbys_stray_history_comes_back.py`, which fails without the fix.
- **Cost.** None.
