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

## With many nodes

**Found by** a test of that fix on real processes. With 40 callers on eight nodes, a burst took 10.4 to 19.7 s in four runs.

**Cause.** Each flow keeps one write open, and credit follows the rate, so it never came to its least.

**Fix.** A lane that rations drains once every wait has been over its target for 1.25 s, and until one is not. What the drain leaves for a whole wait counts as no queue.
Such a lane also takes a longer unloaded wait from its siblings, as the first to learn it fills the disk again.

**What failed.** At first that time counted only while the lane rationed. The simulator passed, but real lanes begin and end rationing again and again, and three of five runs without a failover still took over 11 s.

**Test.** `nor_does_credit_stay_at_one_write_for_each_of_many_nodes` had waits of over 11 s before. On real processes the first burst now took 3.8, 3.9, 4.0, 4.5 and 6.7 s, and later ones 1.5 s at most.

**Cost.** A true queue that stays over its target is drained more often than every 20 s. If callers that credit does not hold back make the queue, a lane may let in 1.25 s of work or more, and not 200 ms.

**Since then,** [a cut](1079-credit-collapses-on-slow-syncs.md#a-cut-in-place-of-a-drain) has replaced that drain, and the same test holds.

**Left.** The first seconds are [1079](1079-credit-collapses-on-slow-syncs.md#left). In a sixth run the mirrors were dropped, and the burst took 10 s.
A trace of an earlier such run showed the link's own queue growing to 2.6 s from writes that were already open. Three runs shared four cores.
