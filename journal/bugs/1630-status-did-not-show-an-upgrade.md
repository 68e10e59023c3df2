# 1630: `status` did not show an upgrade

**Found by** following docs/upgrades.md from 0.5.0 by hand.

**How it showed.** With two of four servers upgraded, `status` named no release and nothing that held the finalize back, though the manual and `upgrade --help` say that it does.
Only `--json` had them. And a snapshot that was refused before the finalize sent the operator to `onecopy upgrade status`, which is no command. No data was wrong.

**Cause.** The text was written with the first versions, and never added to the sections that `status` prints. Every test read the structure, and none the screen.

**Fix.** `status` ends with that text while an upgrade is unfinished or releases differ. The refusal names `status`. Of all the commands that the source and the manual quote, no other was missing from `--help`.

**Test.** `status_names_the_finalize_for_which_a_snapshot_is_refused`, in `tests/stored_data.rs`.
