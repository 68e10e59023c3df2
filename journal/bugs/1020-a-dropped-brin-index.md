# 1020: Recovery crashed on a BRIN index that had been dropped

- **Found by.** A test of 0.5.0's PostgreSQL with `full_page_writes = off`, which also showed it on stock 17.10.
- **How it showed.** The startup process died of a signal at every start.
- **Cause.** `brin_xlog_insert_update` asked for the number of a buffer that it had not got.
- **Fix.** It takes the number from the record. The other replays that ask for one have just made their page.
- **Test.** `tests/cases/run 1020`.
- **Cost.** None.
