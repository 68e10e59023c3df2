# 833: Deleted files of settings came back after move

- **Found by.** An independent review of 0.4.0, case postgres/pg_deleted_standby_signal_comes_back_after_move.py.
- **How it showed.** A backup ran as a standby though `standby.signal` was deleted.
- **Cause.** `move` noted no checksums, so a missing file counted as not edited.
- **Fix.** The conversion notes them before it writes the head.
- **Test.** `tests/cases/run 833`.
- **Cost.** None.
