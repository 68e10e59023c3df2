# 4022: `rebuild --standby-of` gave a second primary

- **Found by.** An independent test that followed the manual's recipes.
- **How it showed.** The original had once been recovered to a point in time. Its clone's standby promoted itself at the first commit, answered with old rows and confirmed writes.
- **Cause.** A primary ignores `recovery_target_time` and its like, so they had stayed in its settings.
- **Fix.** `rebuild` clears every target for a standby, and has it follow the latest timeline.
- **Test.** `tests/cases/run 4022`.
