# 4443: connections that stall one way can hold calls for as long as that lasts

- **Found by** `promises_hold_through_faults_of_lanes`, on cores of which real-time threads took a third. Writes resumed 5.7 s after `cut-open-links`, which stalls a fifth of a server's connections in one direction and lets new ones work.
- **How it shows.** It needs no crowd. With the fault lengthened to 9 s, one call lasted until its end in 2 faults of 40, at aa1ab435. At 6594ada8, 1 fault of 10 failed the check, so it is older than the fixes of grey faults. 0.6.0 was not tried.
  Both calls, a read and a write, were on a new NBD connection to the gateway whose clients hang up. That one is mostly idle, and is paused and delayed now and then.
  Beside a compiler, at least 3 faults of 48 held hundreds of calls, on busy gateways too. In the two whose logs were read, the server was put out after 0.8 s, and was a mirror again over new links after 2.1 s.
  Calls from then on waited until the fault ended, and only then did it get its shards back. So there may be two causes. No answer was wrong.
- **Cause.** Not traced. A wrong guess: that repeated challenges pass for answers on a link that is stalled one way. A server challenges each write only once.
  Left to look at: a mirror that is taken back while its way to the coordinators still stalls, the settle that a new connection begins with, and how a node that has been paused counts a silence.
- **Test.** `onecopy chaos --mixed full --kinds cut-open-links --faults 40` shows it. The test above has one such fault, so it can fail by chance, by these figures in about one run of 20.
