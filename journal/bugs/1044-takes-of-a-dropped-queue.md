# 1044: the takes of a dropped queue left grants that nobody held

**Found by** a check of [928](928-a-grant-that-nobody-holds.md)'s fix, with `freed_queue_leaves_grants_that_nobody_holds.py`.

**How it showed.** An engine submitted 32 takes and freed the queue. `where` then named it for all 32 blocks.

**Cause.** Completions that nobody collected were dropped with their grants.

**Tried, and undone** (4dee6649). The drop, or the lane that got such a completion later, evicted its block to storage RAM. The script then held.
But a test of that fix took the same blocks again at once. Takes that share a request share its grant, so 32 of 32 blocks ended up in both the engine and storage RAM, which is worse.

**Fix.** The register counts the calls that got each grant. A dropped queue's mailbox hands back its takes and claims, and refuses later ones, and a grant ends when the last of its calls is handed back.
Only bytes that came from storage RAM return there, since the engine may have had any other block before it asked. The last clone of a `SharedQueue` does the same.

**Tests.** The script, `a_dropped_queue_gives_back_the_takes_that_were_not_collected`, and `a_grant_that_takes_share_is_given_back_only_if_none_is_collected`.

**Cost.** 8 bytes for each grant.
