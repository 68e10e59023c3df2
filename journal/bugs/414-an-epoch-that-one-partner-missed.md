# 414: a short return of the coordinators splits a pair

**How it showed.** All the coordinators were down. They ran for a second, during which server 1 was cut from them, and died again. Then 64 of 64 reads and writes failed until they returned.

**Cause.** Their start began an epoch that only server 0 heard of. After 3 s the partners hang up, and neither can drop the other without coordinators.

**Considered, and not built.** The link could stay up while neither side hears a leader. But server 1 cannot tell a new epoch of its own
coordinators from that of a copy of the cluster: both descend from its own. If server 0 has gone over to a copy, the copy's nodes would then write to
server 1's disk for as long as the outage lasts, with no mark to show it. That trades a right answer for availability.
A safe fix needs proof, which server 0 can pass on, that the epoch is from the coordinators at server 1's addresses.

**No such proof exists.** The new processes have never reached server 1, so all that they could prove comes from their disks and credentials, which a copy has too.
Server 1 sees the same bytes whether server 0 has heard the true coordinators or a copy. The other ways were weighed too:

| option | why not |
|---|---|
| Server 0 names the addresses at which it heard the epoch | The same address can lead to a copy from one host only, which is the case that epochs guard against. |
| Server 0 enters an epoch only once its partners have been shown it | It must enter in the end, or one cut-off server would block every failover. An outage just after that splits the pair as before. |
| Server 0 goes back to the old epoch if it has done nothing in the new one | Under writes it has within milliseconds, as the new coordinators witness each. Going back after that would bring a copy's writes to server 1. |
| The link stays, and server 0 refuses the new epoch's nodes | Nodes hear the coordinators too, so most are in the new epoch, and neither server could admit them. |

**Test.** `a_pair_outlasts_a_short_return_of_the_coordinators_that_one_server_missed` is expected to fail.

Found by: a separate check of the core.

**Ended** by bd13b7b9: [no pair serves on its own word](../no-pair-on-its-own.md).
