# 1089: a burst on one block was written one or two at a time

**Found by** [a check of clients' records](../more-fixes-after-0.4.0.md), once. With the leader's host delayed by 200 ms, about 85 queued calls on one block took 8.2 s.

**How it showed.** In the simulator, the mirrors' round trip grows to 200 ms while 12 to 40 callers write a block at a time, one of them to another volume. A burst of 85 writes then took up to 26 s, even 25 s later.
The real run was not traced and never repeated, so it may have had another cause.

**Cause.** Beside a light volume, a lane cuts credit until writes wait only four times as long as unloaded ones. It learnt the unloaded wait only with two writes open, or in a drain whose length goes by the old wait.
So it took the link's delay for a queue, and credit stayed at its least.

**Fix.** The least credit counts as a drain while the wait is over ten times the unloaded one, which no queue of light callers explains. So that wait is learnt.

**Tried.** With only the primary delayed, the simulator's burst took under 3.5 s. A trace showed the same credit there, and a failover that ended it.
Without the bound of ten times, a quiet volume's mean wait beside a bulk load on four lanes rose from 48 to 57 ms.

**Test.** `credit_does_not_stay_at_its_least_once_every_write_has_become_slow`.

**Cost.** That wait is now 50 ms, in one simulated run. With three other loads it did not change.
