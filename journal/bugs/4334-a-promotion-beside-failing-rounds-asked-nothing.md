# 4334: a promotion asked nothing beside a service whose rounds failed

- **Found by.** An independent test of the fix of 3011.
- **How it showed.** The source was alive, and its rounds failed at a rotten block. `promote` opened the replica without 64 later writes, and asked nothing.
- **Cause.** It asks while the replica's holder runs. A failed round closed that node, and the service then slept with none.
- **Fix.** The node stays until the next has replaced it, unless the source's coordinators are silent.
- **Test.** `tests/cases/run 4334`.
- **Cost.** After a failed round, one more read of the source's map.
