# 1044: the takes of a dropped queue left grants that nobody held

**Found by** a check of [928](928-a-grant-that-nobody-holds.md)'s fix, with `freed_queue_leaves_grants_that_nobody_holds.py`.

**How it showed.** An engine submitted 32 takes and freed the queue. `where` then named it for all 32 blocks.

**Cause.** Completions that nobody collected were dropped with their grants.

**Tried, and undone** (4dee6649). The drop, or the lane that got such a completion later, evicted its block to storage RAM. The script then held.
But a test of that fix took the same blocks again at once. Takes that share a request share its grant, so 32 of 32 blocks ended up in both the engine and storage RAM, which is worse.

**Open.** A fix has to know whether any other caller got the same grant. The script is expected to fail.
