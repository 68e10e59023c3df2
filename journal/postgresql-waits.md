# PostgreSQL's waits for the volume can end

**Problem.** A backend could not give up a request, since the agent might still write to its slot. That one fact was behind reads that ignored `statement_timeout`,
[a rollback that waited](bugs/471-a-rollback-that-frees-pages.md) and [sessions that kept their slots](bugs/472-sessions-that-cannot-end.md). The changes are in afd467e9.

| wait | now |
|---|---|
| A read | The backend marks the slot as abandoned, and whoever swaps its state last frees it. Pages are copied out of the slot, so a late answer touches no buffer. That is one reason why the agent does not write into `shared_buffers`. |
| An unlink | It has no reply. It waits in the agent behind earlier writes, later requests for that fork wait behind it, and so does a checkpoint. So it is durable before its WAL record can be forgotten, and before the relation's number is used again. No queue on disk was needed, although the entry for 471 expected one. |
| A login | It needs no lease, since its first statement does. If the lease comes back, no other instance has had the volume, so the login's catalogs were current. |
| Any wait without a lease | It looks at the client's socket. With a lease it does not, so a statement whose client has gone runs on, as in stock PostgreSQL. |
| A session's temporary tables | Without a lease they are left, as after a crash. |

An abandoned read would keep its slot for as long as its shard is down, and 2,048 timeouts would then stop the reads of healthy shards too. So the agent's reads have a
limit of 10 s, and are asked again only if somebody still waits.

## What lost

- **Cancelling an extension.** It was written, and taken out before its commit. The request may take effect later, and a fork that is longer than its file then looks like a file that
  somebody has cut. An extension now takes a spare extent in memory, and seldom waits.
- **Letting statements on the catalogs skip the lease,** so that `pg_stat_activity` works in an outage. Large objects and functions are in the catalogs too, so those would be old
  reads. A superuser asks for that for one connection instead, and no file of settings can.

Still not ended: a read under a page's lock or in an abort, and a session that began to drop its temporary tables in the 1.25 s before the lease lapsed.
