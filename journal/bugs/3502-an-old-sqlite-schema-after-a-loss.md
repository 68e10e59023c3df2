# 3502: an idle SQLite connection kept a table that an accepted loss had undone

**Found by** following 3401 to the other ways in which a volume goes back. The connection's `DELETE` removed another table's row.

**Cause.** As in 3401, the schema's number repeated. Nothing in the extension asked about a loss.

**Fix.** Its node has `ends_at_loss`, so it closes before any call reaches a shard that has gone back: see [handles and histories](../handles-and-histories.md). The process's next connection gets a new node.

**Tests.** `sqlite::an_accepted_loss` in tests/setbacks.

**Cost.** Any accepted loss ends every connection, also of a database that lost nothing. A commit that was under way then fails with an unknown outcome.
