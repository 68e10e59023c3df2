# 1005: a change of coordinators beside a cut link

**Found by** the test of the operator's tools at 3899fcad. **Open.**

Writes waited 4.1 s in 4 of 4 runs, where 2 s are promised. The command said "no majority" though the change had taken effect, as it also did when a coordinator was killed.
`succession::change` checks only the leader's links. The wait was not traced. Test: failover/coordinators_change_beside_a_cut.py.
