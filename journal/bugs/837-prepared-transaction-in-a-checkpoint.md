# 837: A crash late in a checkpoint lost a prepared transaction

- **Found by.** An independent review of 0.4.0, case postgres/pg_crash_in_checkpoint_loses_a_prepared_transaction.py.
- **How it showed.** It was gone after recovery, on files too.
- **Cause.** Recovery failed to remove the "future" file, as it took the wrong epoch, and then skipped the record because the file existed.
- **Fix.** Such a file is removed by its name, and redo restores the transaction.
- **Test.** `tests/cases/run 837`.
- **Cost.** None.
