# 3007: a round by hand ended the replication and its alert

**Found by** the review of 0.6.0, with `tests/cases/backups/one_round_by_hand_silences_the_lag_alert.py`, which is its test. Its promotion beside the running service now has `--yes`.

**How it showed.** After one round without `--every`, or the way back, nothing was replicated and neither cluster warned.

**Cause.** Each command replaced the stored interval with its own.

**Fix.** The interval stays, also through the way back, until `--every never`. A round by hand still ends the service, as the manual now says, and the warning then comes.
