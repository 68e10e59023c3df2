# 1102: PostgreSQL answered a commit after an accepted loss

- **Found by.** A reading of [1024's fix](1024-set-back-within-a-run.md).
- **How it showed.** A commit waited for lost shards, and the agent's lanes were stopped while the loss was accepted. It was then answered in 3 of 3 runs, though the volume lacked WAL before it. With the lanes running it was in none of 3.
- **Cause.** A lane counted stored WAL, which wakes its backends, and only then asked whether its node had heard of a loss.
- **Fix.** It asks first. So does each write of the head, before and after, as checkpoints and slots were answered by a thread that never asked.
- **Test.** `tests/cases/run 1102`, which fails without the fix. The head's check has no test of its own.
- **Cost.** One read of a flag for each block of WAL. Until its node hears of the loss, an instance can still commit on other shards, as it could before the loss was accepted.
