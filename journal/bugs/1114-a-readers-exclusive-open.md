# 1114: an exclusive open with a read-only credential blamed the servers

**Found by** a test of limited credentials. 0.4.0 has it too.

**How it showed.** After 10 s it said that some shard had no server.

**Cause.** Servers ignore a reader's attempt to attach.

**Fix.** The node refuses at once, and names its credential.

**Test.** `tests/cases/run 1114`.

**Cost.** None.
