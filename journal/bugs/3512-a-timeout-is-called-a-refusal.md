# 3512: just after a restart of everything, a timeout was reported as `Refused`

**Found by** a test of 0.6.0 with deadlines of 20 ms.

**How it showed.** Some reads failed with "different starts of the coordinators". In C that is the general `FAILED`, so a program that retries on `UNAVAILABLE` gave up.

**Cause.** A server turns a node away until both have heard of the coordinators' new start. The library counted that among the refusals that need an operator, which replace a timeout's error.

**Fix.** It counts as an outage. The reason is still logged.

**Tests.** `a_server_that_has_yet_to_hear_of_a_restart_of_the_coordinators_is_only_away`, and failover/a_timeout_after_a_restart_of_the_coordinators_is_refused.py.

**Cost.** If the two starts differ for good, only the log says so, at the level `info`.
