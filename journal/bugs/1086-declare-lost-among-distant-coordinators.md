# 1086: `declare-lost` failed among distant coordinators

**Found by** staging a doubt about the fence of 815's fix, which is new since 0.4.0.

**How it showed.** With round trips of 400 ms, the command said that no majority answers. 0.4.0's succeeds there.

**Cause.** With the fence, the order takes three dials and two commits, and the tool gave each try 3 s. Also, the open link of a frozen or vanished server counted as its word, and lifted the fence within a second.

**Fix.** Such a try has 20 s, and the order 30 s. Only a server that has been heard lately lifts its fence.

**Test.** stuck/declare_lost_among_distant_coordinators.py.

**Cost.** If the coordinators go during the order, the command fails after 30 s, and not 10.

## From 600 ms on

The case still failed at 600 and 800 ms, as 0.4.0 does at 600. Its tool gave each coordinator only a second to say whom it hears. If no majority has answered by then, it now asks again and waits 4 s.
The case holds at both, and the tests run it at 600 too. The cost is that the command takes some seconds longer to fail if the coordinators go just then.
