# 415: `ok-to-stop` relied on a partner that was cut from the coordinators

**How it showed.** Server 1 reached everything but the coordinators. `status` had no warning and `ok-to-stop 0` said yes. After that stop, 27 of 64 writes failed.

**Cause.** The tools asked only whether the partner's copy was sound. To go on alone it also needs the coordinators.

**Fix.** A server's status says when it has heard no leader for 2 s. Its copies then do not count for `ok-to-stop`, `status` warns `server-cut-off`, and the cluster is not `settled`.

**Test.** `the_partner_of_a_server_that_is_cut_from_the_coordinators_may_not_be_stopped`.

**Cost.** A new field on the wire. As with any fault, a cut that has only just begun is not seen.

**Still open.** Server 1 was cut from the two followers, and reached the leader. `status` was `healthy` and `ok-to-stop 0` said yes. After that stop,
13 of 64 writes and 27 of 64 reads failed. By the code, `misses_coordinators` looks only at the leader, while a lone primary asks a majority for its lease.
The flag could also be set when fewer than a majority of the lines are up. That was not tried. `failover/partner_reaches_only_the_leader.py` in `tests/known_issues` shows it.

Found by: a tester of the coordinators' fixes. What is still open was found by a tester of the fix.
