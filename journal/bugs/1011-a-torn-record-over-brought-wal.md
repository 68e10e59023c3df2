# 1011: a torn record is laid over WAL that was brought

**Found by** the test of [827's fix](827-files-that-were-brought.md), in 2 of 2 runs. **Open.**

The instance started with 0 of 100 commits. By reading, `Files::finish` always writes the last torn record. It should spare a file that has a valid record there.
Test: postgres/pg_torn_record_over_brought_wal.py.
