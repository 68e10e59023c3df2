# 2102: A coordinator's hung disk hid a cut

- **Found by** a test of 0.6.0 on real processes. 0.5.0 did not have it.
- **How it showed.** One coordinator's disk hung, and a server was cut from another. That server's writes stopped for good, and if it was a gatherer, its group's too.
- **Cause.** Requests for a lease wait for no disk, so the hung coordinator answered them. That made a majority on the first way, and no other was tried.
- **Fix.** Those answers already say how far a coordinator has flushed. One that leaves a position unflushed for 500 ms no longer counts when the ways are chosen (`rules/map/src/witness/backlog.rs`).
  If all coordinators answer, no way is added, as none would help a slow disk. A search that finds nothing falls back to the ways that bring the lease.
- **Tests.** `a_coordinator_whose_disk_hangs_makes_no_majority_on_any_way`, the simulator's `a_coordinators_slow_disk_hides_no_cut_from_another`, and `hung_coordinator_disk_hides_a_cut.py`, whose longest write now takes 0.25 to 0.35 s.
- **What lost, on reading.** Timing the answers to writes' notes. A lost note would leave a debt that nothing clears on an idle server, and a coordinator answers gatherers without a flush once 256 bundles wait.
- **Cost.** With one coordinator dead and the others' flushes over 500 ms, servers try other ways to the dead one.
