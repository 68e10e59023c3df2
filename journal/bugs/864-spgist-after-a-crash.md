# 864: Inserts with an SP-GiST index failed after a crash

- **Found by.** An independent review of 0.4.0, case postgres/pg_spgist_index_fails_after_crash.py.
- **How it showed.** `has no place on the volume`.
- **Cause.** The metapage's hints are not in the WAL, and named blocks past the recovered end.
- **Fix.** A hint past the end is passed over.
- **Test.** `tests/cases/run 864`.
- **Cost.** None.
