# 4021: near the limit of 350 holders, SQLite's statements wait over 10 s and a live writer loses its lock

**Found by** an independent test at the start of 0.7.0.

**Promise.** Q2 and sqlite.md: "A transaction that is merely long keeps its lock", and "At most 350 connections can hold a lock at once". Also D4: nothing fails here, and a statement waits over 5 s.

**How it shows.** Five processes keep 340 read transactions open, and the servers' syncs take 10 ms. No fault.
- A new connection's `SELECT` of one row, with no writer in its way, takes 11.6 and 11.7 s (2 of 2 runs). With 10 readers it takes 0.4 s.
- A live, idle writer (`BEGIN IMMEDIATE; UPDATE`) is ousted, a rival gets the lock, and its `COMMIT` fails with "disk I/O error", "this process was silent for so long".
  That was seen in 2 of 3 runs with 200 or 340 readers, both while the machine was very busy. It is an error and no wrong answer.
- The busy timeout is overshot many times: with 60 readers and syncs of 25 ms, a rival with a timeout of 15 s had not returned after 100 s (once). With 340 and a timeout of 5 s, not after 20 s.
- With no added delay, on a busy machine, single readers took up to 14 s to begin as the 340 built up (once).

**Cause.** Every holder, even a plain reader, renews its entry by a compare-and-swap of block 0 every 250 ms (`crates/sqlite/src/lock/mod.rs:24` and `:305`, `lock/entry/mod.rs:205`).
That asks 1,400 durable, conditional writes a second of one block, which gives about 100. Each connection has its own thread and version, also within one process, so each win makes all the others conflict, read and try again.
So renewals saturate the block from about 25 holders on. `SILENCE` (`lock/entry/mod.rs:24`) stays 3 s however many hold, and a writer's renewal has no precedence.
SQLite counts only its own sleeps towards the busy timeout, and each `xLock` now takes seconds.

**Fix.** From eight holders on, a process renews all its readers of a database in one write. Each posts the beat that it wants, and one of them stores them all.
A reader trusts its entry from when it posted, and only if that very beat was stored. If it was not, the reader renews by itself as before. Writers always do.
The block's layout and the times are unchanged, so older extensions can share the database.

A heartbeat that slows down with the number of holders was not built. With 340, a dead process would keep writers out for half a minute.

**Tests.** `a_process_renews_its_many_readers_together_and_they_keep_their_locks`, and connectors/sqlite_live_writer_is_ousted_among_many_readers.py.

**Left.** The writes now grow with the number of processes. By the same arithmetic, over 25 processes that each hold a lock for long still saturate the block if a commit takes 10 ms. That was not run.
