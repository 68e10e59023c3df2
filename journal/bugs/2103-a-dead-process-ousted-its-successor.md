# 2103: a dead process made its live successor exit as a copy

**Found by** an independent test of 0.6.0, by chance, in a run of power cuts.

**How it showed.** A server was started twice within 750 ms, after its host had been off the network. The last and only process exited, saying that it was a copy of one at its own address.

**Cause.** The leader challenged the holder of a server's name, and never looked at the contender. A contender's task did not read its socket while it waited, so a dead one went on to displace the live one, which nobody had dialled yet.

**Fix.** A contention ends when the contender's connection does. A holder ignores a challenge whose contender has gone.

**Test.** `a_process_that_dies_while_it_contends_takes_nobodys_place` in tests/identity, and failover/dead_process_ousts_its_successor.py.

**Cost.** None. A contender whose host vanishes sends no reset, but no successor starts on that host within 750 ms either.
