# A server that kept stalling never gave a frozen partner up

**How it showed.** In the simulator, one server of a pair was frozen. The other ran for 600 ms and stalled for 350 ms, again and again, and never went on alone.

**Cause.** A process that has stalled for over 300 ms counts every wait from its waking, so that it blames nobody for its own pause. No run was as long as the 750 ms that a partner may be silent.

**Fix.** Whole runs between two stalls now add up, the last 32 of them. A single stall counts as before, and so does the first after a run of 3 s. Every wait that allows for stalls gains this, also a node's. No lease is timed by it.

**Not taken.** Subtracting each stall from the wait would also change what follows a single one: a wait that was nearly over would end before the process had read what came meanwhile.

**Tests.** `a_server_that_keeps_stalling_still_gives_a_frozen_partner_up`, with either server left. `partners_that_keep_stalling_together_stay_a_pair` covers the other side.

**Cost.** Half a KiB for each lane. Two partners that stall in turn, and never run together, may now part.

## Left open

Beside a frozen partner, a survivor that mostly stalls does go on alone, but calls are slow or fail. No answer was wrong.

**Cause.** Only the time in which it runs counts as its partner's silence. It needs 750 ms of that, and 500 ms more if it doubts its own link, which the counts below suggest.
In the simulator it took 6 runs of 300 ms, whether its stalls lasted 1 s or 2.5 s, and 11 to 18 runs of 100 ms.
On real processes, with runs of 300 ms and stalls of 1 s, the longest call took 5.1 to 6.2 s in three runs. In one on a heavily loaded host, where it would get only part of each run, 654 of about 1,000 calls ran into a timeout of 12 s.

**Not taken.** Counting the stalls too, after a few runs with no word. On a [starved host](602-known-issues-in-ci.md#slow-calls-on-a-starved-host) every process stalls like this, so healthy pairs would part, and their resyncs would add to the load.

`a_server_that_mostly_stalls_gives_a_frozen_partner_up_in_time` is expected to fail.

Found by: a question about repeated stalls, and what is left by a separate check of the fix.
