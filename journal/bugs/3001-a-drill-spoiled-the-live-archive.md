# 3001: A restore drill in another cluster wrote into production's archive

- **Found by.** The test that followed 0.6.0's manual as a user would.
- **How it showed.** Production could archive nothing more, and a recovery gave 5 rows of the drill and 100 of 300 real ones.
- **Cause.** With no role named, an import whose original was out of sight became the original.
- **Fix.** `rebuild` refuses until a role is named, if the settings archive, follow a primary, cannot be read or include a file that the volume lacks, or if any segment has an archive status.
- **Test.** `tests/cases/run 3001`, and `tests/postgres/branches.rs`.
- **Cost.** A script that restores such an instance needs `--as-original`.
