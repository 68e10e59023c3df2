# 834: A stock pg_rewind copied zeros

- **Found by.** An independent review of 0.4.0, case postgres/pg_stock_rewind_copies_zeros.py.
- **How it showed.** It exited 0, and its target lacked rows.
- **Cause.** Only the patched client refused.
- **Fix.** The server refuses to read relations' files and `pg_control` for a client.
- **Test.** `tools_that_copy_files_are_refused_and_their_alternatives_work`.
- **Cost.** None.
