# 4026: Without full pages, a crash after VACUUM left an instance that never started

- **Found by.** An independent test.
- **How it showed.** `PANIC: invalid max offset number` at each start, after a checkpoint had waited for a truncation.
- **Cause.** The checkpoint stored its skeleton before that wait. So the relation came back with its old length, and with pages whose changes had been dropped.
- **Fix.** The skeleton is stored after the wait.
- **What failed.** The fix of [4024](4024-a-crash-in-drop-table-stopped-recovery.md) wrote the pages first, which is no longer needed on a primary. The case still failed with it, for a new reason: recovery did that write inside a critical section, where an assertion forbids allocations. It now comes before.
- **Test.** `tests/cases/run 4026`.
- **Cost.** None.
