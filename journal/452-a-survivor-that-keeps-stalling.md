# A server that kept stalling never gave a frozen partner up

**How it showed.** In the simulator, one server of a pair was frozen. The other ran for 600 ms and stalled for 350 ms, again and again, and never went on alone.

**Cause.** A process that has stalled for over 300 ms counts every wait from its waking, so that it blames nobody for its own pause. No run was as long as the 750 ms that a partner may be silent.

**Fix.** Whole runs between two stalls now add up, the last 32 of them. A single stall counts as before, and so does the first after a run of 3 s. Every wait that allows for stalls gains this, also a node's. No lease is timed by it.

**Not taken.** Subtracting each stall from the wait would also change what follows a single one: a wait that was nearly over would end before the process had read what came meanwhile.

**Tests.** `a_server_that_keeps_stalling_still_gives_a_frozen_partner_up`, with either server left. `partners_that_keep_stalling_together_stay_a_pair` covers the other side.

**Cost.** Half a KiB for each lane. Two partners that stall in turn, and never run together, may now part.

**What is left.** Beside a frozen partner, a survivor that runs for 300 ms and stalls for 1 s, again and again, does go on alone, but calls are slow or fail.
On real processes 654 of about 1,000 calls ran into a timeout of 12 s on a heavily loaded host, and 658 before the fix. In a run under less load none failed, and the longest took 5.1 s.
With runs of 100 ms and stalls of 350 ms, the longest took 4.8 to 5.3 s. No answer was wrong. Both servers of the pair are faulty here, and the cause has not been traced.

Found by: a question about repeated stalls, which a developer followed up, and what is left by a tester of the fix.
