# 1086: `declare-lost` failed among distant coordinators

**Found by** staging a doubt about the fence of 815's fix, which is new since 0.4.0.

**How it showed.** With round trips of 400 ms, the command said that no majority answers. 0.4.0's succeeds there.

**Cause.** With the fence, the order takes three dials and two commits, and the tool gave each try 3 s. Also, the open link of a frozen or vanished server counted as its word, and lifted the fence within a second.

**Fix.** Such a try has 20 s, and the order 30 s. Only a server that has been heard lately lifts its fence.

**Test.** stuck/declare_lost_among_distant_coordinators.py.

**Cost.** If the coordinators go during the order, the command fails after 30 s, and not 10.

**Left.** At 600 and 800 ms the case still fails, as 0.4.0 does at 600. Its tool is then 300 ms or more from every coordinator, and gives each only a second to say whom it hears. Nothing is changed by such a failure.
