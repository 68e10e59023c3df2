# 1006: an ended SQLite connection says "malformed"

**Found by** a draft of the sweep over SQLite's calls, after [841's fix](841-sqlite-half-a-transaction.md), which caused it. **Open.**

About 90 of 1,472 trials said "malformed database schema" of a sound database, and 34 later reads gave I/O errors that nobody has examined. None left half a transaction.
The fix stays, as 841 was worse. The sweep is not yet in the tests.
Its draft is [here](1006-sweep.py), and belongs in tests/sqlite.
