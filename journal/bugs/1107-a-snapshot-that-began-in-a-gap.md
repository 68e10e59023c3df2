# 1107: an SQLite snapshot showed rows that were never committed

**Found by** a test of SQLite's snapshots. 0.4.0 has it too.

**How it showed.** With no fault, a read-only process saw rows of an `UPDATE` that was later rolled back. Its journal had over three eighths of the volume.

**Cause.** A writer with no room in the ring leaves a gap there, which ends older snapshots. It did so before it wrote the journal's new pages.
A snapshot that began between the two had those pages from neither.

**Fix.** It leaves a second gap as it publishes the journal's length. That also covers a gap for a damaged block.

**Test.** `tests/cases/run 1107` had 8 wrong answers of 18 before. A first form never failed, as its readers finished before the batch landed.

**Cost.** A snapshot that begins in that moment fails, as earlier ones do.
