# 1063: A logical slot was stored without its snapshot

- **Found by.** Reading the code after 0.4.0's fixes. The case then staged it.
- **How it showed.** After a lost host, the slot skipped a new commit without a word.
- **Cause.** A skeleton read the directories in the file system's order. A slot could advance after `pg_logical` was read and before `pg_replslot` was. With no snapshot at its start, decoding skips all until it has built one.
- **Fix.** A scan reads a change before those that it rests on: first the slots, then `pg_wal`, then the rest. That also keeps a new history from being stored with the signal file that was removed before it.
- **Test.** `tests/cases/run 1063`, which fails without the fix.
- **Cost.** None.
