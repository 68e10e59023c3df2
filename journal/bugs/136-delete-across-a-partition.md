# `volume delete` exited 0 while nodes went on

With the operator and the coordinators on one side of a partition, the command warned of silent servers and succeeded. A node on the other side went on
reading and writing. Silence was taken for a server that is not running.

It now reads the map again until every primary has confirmed, so a dead one only has to be replaced. After 10 s it fails, and says that the volume is deleted and who has
not confirmed. A refused connection counts as silence too, since a firewall gives the same. It also waits out a lease while any primary is still starting,
as that may not know its predecessor's nodes.

Test: `a_deletion_fails_if_the_primaries_are_out_of_reach_and_not_if_one_is_replaced`.

Cost: with both servers of a shard stopped, a deletion takes effect but exits 1.

Tried against it: the first case was run again on real processes, and held. Reading the fix showed no way round it.

Found by: the review of 317d1f6.
