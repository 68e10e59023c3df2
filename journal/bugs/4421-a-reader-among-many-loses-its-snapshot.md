# 4421: an SQLite reader among eight or more holders lost its snapshot

**Found by** a test of [4021](4021-sqlite-live-writer-is-ousted-among-many-readers.md)'s fix, which caused it. It was never released.

**How it showed.** A large transaction was rolled back beside 32 readers, which then froze while a row changed. 22 of them got "disk I/O error".

**Cause.** A reader that another connection renewed learnt only that its beat was stored. So its snapshot began at the ring's position of its own last write, which the journal had since passed.

**Fix.** It takes over the whole control block of the write that renewed it.

**Test.** connectors/sqlite_reader_among_many_loses_its_snapshot.py.
