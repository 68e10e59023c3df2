# 4356: a stand-in can replace an abandoned timeline's history

- **Found by.** An independent test.
- **How it shows.** The `archive_command` replaces files, and there is no `restore_command`. After two rollbacks, a recovery along the timeline in between gives the rows of another, with no error.
- **Cause.** The instance cannot tell whether the archive has that history, and its stand-in has another branch point.
- **Open.** Leaving the stand-in out would end recoveries to `latest` at a gap, which is worse. A stand-in that branches at LSN 0 would make that recovery fail aloud, but a standby that crashed between two histories could then not start.
  Keeping each timeline's branch point in the map would mend it. None of these was built.
- **Test.** `tests/cases/run 4356`, which is expected to fail.
