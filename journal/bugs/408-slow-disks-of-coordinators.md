# 408, 501: coordinators on slow or hung disks

**408.** A leader whose syncs hung, and that was cut from one follower, committed nothing. Its heartbeats kept the other follower from voting. It now passes the lead on once an entry that a follower has stored
has waited a second for its own disk. Tests: `a_leader_whose_syncs_hang_makes_way_for_a_sound_majority` and `a_sick_minority_holds_no_change_up`.

**409**, slow failovers, has [a file of its own](409-slow-syncs-delay-a-failover.md).

**501.** A coordinator whose disk has held a write for 4 s shows as `no-majority`, with that cause. The first test above checks it.

Found by: fault tests with slowed syncs.
