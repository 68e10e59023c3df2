# 1044: the takes of a dropped queue left grants that nobody held

**Found by** a check of [928](928-a-grant-that-nobody-holds.md)'s fix, with `freed_queue_leaves_grants_that_nobody_holds.py`.

**How it showed.** An engine submitted 32 takes and freed the queue. `where` then named it for all 32 blocks.

**Cause.** Completions that nobody collected were dropped with their grants.

**Fix.** Their blocks are evicted to storage RAM: by the drop if they have arrived, and otherwise by the lane that gets them. The drop still waits only for writes.

**Test.** The script.

**Cost.** A copy of a reference for each grant, which was not timed.

**Left.** The grants of writes and claims stay, as the engine has those buffers. So do those of a `SharedQueue` whose every clone is dropped.
