# 2101: A distant gatherer held its whole group up

- **Found by** a test of 0.6.0 on real processes.
- **How it showed.** Among 41 servers, the gatherer's round trip grew to 420 ms. Calls to shards of which it had no copy took up to 8.5 s, for as long as that lasted.
- **Cause.** A way counted as sound if its answers took under 915 ms, and a note crosses the gatherer's link four times. The patience grew with that way's own round trip, so no other way was ever tried.
- **Fix.** A gatherer is in doubt for 5 s once another way answers the same request four times as soon (`rules/map/src/witness/doubts.rs`). To have a comparison, a server whose answers take over 150 ms now and then sends one request for a lease directly too.
  A gatherer in doubt gets only requests for a lease, by which it clears itself.
- **Tests.** `a_gatherer_that_becomes_distant_is_left_until_it_is_near_again`, the simulator's `a_gatherer_that_grows_distant_costs_no_member_its_lease`, and `distant_gatherer_holds_up_its_group.py`, whose longest call now takes 0.4 s. The simulator's `Delay` now also delays what passes a gatherer.

## What lost, on reading

| option | why |
|---|---|
| A shorter fixed limit for an answer | When the coordinators' links are full, every way is late. All servers would then add ways, as in [1204](1204-late-notes-multiplied.md). |
| Probe through the second gatherer | Each probe would cost a handshake with every coordinator. The direct link is open already. |
| Compare each way's latest round trip | A pause at either end makes one way's old answers look slower than the other's new ones. Two answers to one request have met the same pause. |

## Costs

While a way is late, each server sends each coordinator one more request every 5 s. A group whose gatherer is in doubt sends its requests for a lease twice, and its writes' notes once. This was not run above 41 servers.
A primary that is cut from the coordinators does not probe, so it leaves a distant partner only once the next one has been tried for a silence.
