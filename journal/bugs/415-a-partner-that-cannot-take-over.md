# 415: `ok-to-stop` relied on a partner that was cut from the coordinators

**How it showed.** Server 1 reached everything but the coordinators. `status` had no warning and `ok-to-stop 0` said yes. After that stop, 27 of 64 writes failed.

**Cause.** The tools asked only whether the partner's copy was sound. To go on alone it also needs the coordinators.

**Fix.** A server's status says when it has heard no leader for 2 s. Its copies then do not count for `ok-to-stop`, `status` warns `server-cut-off`, and the cluster is not `settled`.

**Test.** `the_partner_of_a_server_that_is_cut_from_the_coordinators_may_not_be_stopped`.

**Cost.** A new field on the wire. As with any fault, a cut that has only just begun is not seen.

**The leader alone is not enough.** Server 1 was cut from the two followers, and reached the leader. `ok-to-stop 0` said yes, and then 13 of 64 writes failed,
as a lone primary needs a majority's lease. Every coordinator that votes now answers heartbeats, and the flag is also set when no majority has done so for 2 s.
`the_partner_of_a_server_that_reaches_only_the_leader_may_not_be_stopped` shows it. That costs a small message a second from each coordinator to each server.

Found by: a separate check of the coordinators' fixes. The second case was found by a separate check of the fix.
