# 468: a server with a lossy link keeps its shards for a while

**Shown by** four servers under 1,200 calls a second, one of which lost 40% of its packets. In 1 of 10 runs, calls took up to 5.8 s, and in the check of the promises one write took 6.5 s.
No call failed, and no answer was wrong. 317d1f6 was worse, with up to 12.3 s.

**Cause**, by reading and not traced. A partner is given up for silence or lateness on one lane's link. Each connection backs off on its own, so some heartbeats pass in time while other connections stall.

**Not fixed.** Five later runs were made to trace it, and none showed it: their longest calls took 1.6 to 2.7 s. No change was aimed at it, so it stays open.

**Test.** `tests/cases/failover/lossy_server.py` is expected to fail. It depends on chance, and did in 2 of 4 runs.

Found by: the check of the promises under load.
