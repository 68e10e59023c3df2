# 1062: A stray history could not be deleted

- **Found by.** A run of crashes and promotions that ended on one.
- **How it showed.** The instance could never be a standby again: `requested timeline 2 is not a child of this server's history`.
- **Cause.** As on files, a promotion that is cut short [leaves such a history](832-host-lost-in-a-promotion.md). But each start made a deleted one again.
- **Fix.** It stays deleted if the directory ran last, and the instance has no use for it: its timeline is past the last checkpoint's, and past that of every segment that recovery could read.
- **Test.** `tests/cases/run 1062`, which fails without the fix.
- **Cost.** None.
