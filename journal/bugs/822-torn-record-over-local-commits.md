# 822: A start laid an old torn record over local commits

- **Found by.** An independent review of 0.4.0, case postgres/pg_local_commits_lost_under_old_torn_record.py.
- **How it showed.** Answered `local` commits were gone after a crash of the agent.
- **Cause.** A start wrote every piece of the log to the local files, also an earlier run's torn record that reached past the later run's WAL.
- **Fix.** A torn record that later WAL goes back over is written only to files that the start makes. Cutting the log at each overlap was rejected:
  WAL that is stored twice overlaps too.
- **Test.** `tests/cases/run 822`.
- **Cost.** None.
