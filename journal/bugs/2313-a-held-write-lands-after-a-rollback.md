# 2313: a write that timed out before a rollback landed after it

**Found by** the tests of snapshots after 0.6.0, case snapshots/a_timed_out_write_lands_after_a_rollback.py, which is now its test. The volume had one write from after the snapshot, and not the eight before it.

**Cause.** A write that waits for a snapshot's old bytes is held with no time limit. An attachment did not wait for held writes, so this one was admitted again once the volume had opened.

**Fix.** An attachment drops other nodes' held writes. A primary also turns away any request from before the rollback, and its node then fails it: see [handles and histories](../handles-and-histories.md).
The case now opens its handle again for each attempt, as the old one fails.

**Cost.** A look-up for each request, in a table that is empty unless some volume has been rolled back. It was not measured.
