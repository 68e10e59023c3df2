# 2201: A leader that nobody could dial led for good

- **Found by** random faults on 0.6.0, where a follower with a closed port won an election.
- **How it showed.** No new program could connect, and a restarted server never rejoined. If old connections were dropped too, a dead server was not failed over.
- **Cause.** Heartbeats and echoes use connections that the leader dials. Even a plea to pass the lead on needed a dial of the leader.
- **Fix.** Each follower dials the leader anew once a second, and tells of a failure in its answer to the leader's probe (`Fitness::ShutOut`, from version 8). A coordinator that hears this from a majority hands the lead over, and does not stand.
  Only those count that reach a majority and can themselves be dialled, so a firewall before all of them leaves somebody to lead.
- **Tests.** `a_leader_that_cannot_be_dialled_makes_way_unless_no_other_can_be`, and `leader_that_nobody_can_dial.py` with `drop` and `new`.
- **What lost, on reading.** A follower could refuse the entries of a leader that it cannot dial. That needs no message, but stops a cluster whose third coordinator is dead.
- **Cost.** One handshake a second for each follower. Before version 8 is finalized, the bug stays.
