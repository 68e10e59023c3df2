# 166: old reads went on after a server had refused the backup

**Found by** an independent review of 0.4.0, case loss/given_up_server_serves_under_set_back_coordinators.py.

**How it showed.** The coordinators went back to before a `declare-lost`, and the server that had been given up served old blocks. It went on after its heir had come back and refused their map.

**Cause.** A refusal only kept the leader from dropping that server. The backup had dropped it already.

**Fix.** No coordinator gives a lease for a shard that such a server may hold and is not in sync for. The leader tells the others every 100 ms while there is one.
That ends when the server takes the map, or is declared lost in this epoch.

**Test.** `a_server_that_was_given_up_stops_once_its_heir_has_refused_the_backup`.

**Cost.** A request in version 6. A server from a copy of the cluster that dials the original's leader stops the shards that the true one is out of sync for, until that one dials again or is declared lost.

**Left open,** until [lone servers came to wait](166-a-lone-server-waits-after-a-cold-start.md).

- Old reads before the refusal, and for a lease after it. Having every lone server wait after a cold start was not tried.
- The refusal is kept in memory. Coordinators that all restart, or a new set, forget it until the server dials again.
- Before `upgrade finalize` the leader tells nobody, so the others go on giving leases.
