# 4105: Half a copy in the archive counted as archived after a rollback

- **Found by.** An independent test.
- **How it showed.** The archive had half of a segment, a checkpoint removed the whole one, and `pg_stat_archiver` counted no failure.
- **Cause.** Eight refusals were taken for proof that the archive had the file.
- **Fix.** A file that was due is given up only if `restore_command` brings the same bytes. Its refusals count as failures. Only stand-in histories still go by the eight refusals.
- **Test.** `tests/cases/run 4105`, and `segments_that_were_due_neither_stop_the_archive_nor_are_lost_to_its_outage`.
- **Cost.** With no `restore_command`, and a command that never replaces a file, WAL piles up from a segment that the archive has already, until someone acts on the warning. Later segments are archived meanwhile.
