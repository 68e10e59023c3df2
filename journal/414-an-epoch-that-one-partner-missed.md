# 414: a short return of the coordinators splits a pair (open)

**How it showed.** All the coordinators were down. They ran for a second, during which server 1 was cut from them, and died again. Then 64 of 64 reads and writes failed until they returned.

**Cause.** Their start began an epoch that only server 0 heard of. After 3 s the partners hang up, and neither can drop the other without coordinators.

**Considered, and not built.** The link could stay up while neither side hears a leader. But server 1 cannot tell a new epoch of its own
coordinators from that of a copy of the cluster: both descend from its own. If server 0 has gone over to a copy, the copy's nodes would then write to
server 1's disk for as long as the outage lasts, with no mark to show it. That trades a right answer for availability.
A safe fix needs proof, which server 0 can pass on, that the epoch is from the coordinators at server 1's addresses.

**Test.** `a_pair_outlasts_a_short_return_of_the_coordinators_that_one_server_missed` is expected to fail.

Found by: a tester of the core.
