# 4371: a reader's note never lapsed

- **Found by.** An independent test of the fix of [4357](4355-a-note-named-no-cluster.md), which caused it.
- **How it showed.** A snapshot's gateway was restarted once under a client, which later left. The next snapshot's gateway on that socket was refused.
- **Cause.** A client that was cut off counts as gone only once it has written and left, as a probe may come from the same process. A reader never writes.
- **Fix.** On a read-only export, leaving is enough.
- **Test.** `tests/cases/run 4371`.
- **Cost.** There, a probe by a client that was cut off ends its note.
