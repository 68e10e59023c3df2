# 3201: A restart beside a half-dead coordinator stopped every call

- **Found by** a test of grey faults on 0.6.0.
- **How it showed.** One coordinator of three dropped large packets, had a hung disk or was distant, and another was restarted. Calls waited for 8 s, or for as long as the fault lasted. Beside a dead one they waited under a second.
- **Tests.** `sim::grey`, and `restart_beside_a_sick_coordinator_stops_all_calls.py`, whose longest call now takes 2.1 to 3.8 s.

| cause | fix |
|---|---|
| A process resumed on its own disk only if some peer had failed to answer the small `Progress`. Each round also waited for its slowest peer. | After 1.5 s a second search runs beside the first. It tries only the process's own sources, and takes a late minority for dead. That is as safe as a lost message. |
| At SIGTERM the first to answer a small request became the keeper, and the image then did not reach it. | Each must first answer an echo of a block. |
| While the restarted one was away, the leader's majority was distant. So it passed the lead to the distant one, and could not stand again for 4 s. With only the first two fixes, calls still took 6.2 and 6.4 s. | An heir must be nearer to a majority, or near enough to commit. |
| A voter without a majority asks the others' addresses ten times a second. If it met the new process before that had asked it, it no longer vouched for the killed one, and the new one waited for every coordinator. | A voter leaves a recovering process to make itself known. |

The last was found by reading, and needs no grey fault. With one coordinator dead and another started 1.5 s after its kill, the twelfth restart never resumed.

## What lost, on reading

- **One search, with a patience that grows.** A round that gives up drops its connections. A process that needs the distant peer, as on an empty disk, would take twice as long.
- **Resuming at once.** It would become the usual way after a kill. A leader's image rests on less, so that keeps its turn, at a cost of 1.5 s beside a half-dead peer.

A process whose host has rebooted has no source of its own. Like one beside a dead coordinator, it needs the third to do the work.
