# 1210: nothing warned that a credential was about to expire

**Found by** a trial of the manual as a new user would follow it, with a gateway whose credential was issued with `--valid-for`.

**It showed** as a gateway that refused new clients from one second to the next, while `status` said that all was well.

**Cause.** Only `credential list` showed an end, on the host that has the authority. No process told anybody of the credentials that it had accepted.

**Fix.** Each coordinator lists those on its links that end, and keeps one that has ended for a day. `status` warns from a week before, as do a metric and an alert.
[The entry on authentication](../authentication.md#expiry) has the reasons.

**Tests.** `status_warns_of_a_credential_in_use_that_ends_within_a_week` in `tests/security/roles.rs`, and the unit test in the coordinator's `expiries.rs`.
