# 4080: a shrink cut off a dead writer's journal, and part of its transaction stood

**Found by** an independent test of the fix of 2601. A writer died inside an `UPDATE` of 3,000 rows. The volume was shrunk to 2.02 times the database, and grown again. 48 rows then had the uncommitted value, with no message. 0.6.0 does the same.

**Cause.** A journal can be longer than its database, and its stripes lie behind the database's. SQLite takes a bad record for the journal's end, and a header of zeros for no journal.

**Fix.** `volume resize` refuses a shrink that would cut off a stored journal. A writer can come between that look and the shrink, and a loss asks nobody. So the extension also checks a hot journal's header when SQLite looks at it, and every record before SQLite rolls it back. Appends are all or nothing here, so a bad record is always damage, and statements fail.

A checksum of the last block in the control block lost: it needs a new layout, and misses a gap in the middle.

**Test.** connectors/shrink_cuts_off_a_hot_sqlite_journal.py, also with `header` and `record`.

**Cost.** A recovery reads the journal twice. That was not timed. A database whose hot journal is damaged needs a snapshot or a backup.

**Left.** SQLite's checksum samples a page. Zeros wholly inside a page of over 8 KiB, as after a loss, pass if the sampled bytes were zeros too.
