# 886: `sqlite3_serialize` never returned after a pause

**How it showed.** It hung in an exclusive transaction.

**Cause.** The call cannot fail, and a writer had no snapshot.

**Fix.** A writer copies what it has spilt as pages are counted, and reads on from that and the ring.

That still waited if the ring came round during the call, or a block was damaged. So the whole database is now copied as the call prepares its `PRAGMA page_count`, when it can still fail.
SQLite gives a VFS nothing to tell that from a program's own count, which must not cost a copy. So the extension looks for `sqlite3_serialize` among its callers, with the unwinder that Rust links anyway.

**Cost.** Inside a transaction the call now makes a private copy, as it did outside one. A reader gives up its lock for that, and a copy that fails ends the connection.

**Left.** Before 3.39, SQLite does not give extensions that function's address, so it is known by its exported name. In a static one, and in a build that inlines it or has no unwind tables, the call waits as before, and `tests/cases/run 886` is expected to fail.

**Tests.** `a_spill_that_fails_spoils_no_image_and_keeps_no_writer_out`, and `a_transaction_is_serialized_though_the_ring_comes_round_or_its_blocks_are_lost`, which failed before.

Found by an independent review of 0.4.0, whose case is listed under this number.
