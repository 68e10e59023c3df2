# 1720: A lossy gatherer slowed all its group's writes

No answer was wrong, and no call was seen to fail or take 5 s.

- **Found by.** The [promise check](../promise-check-14.md), with seed 1414009.
- **How it showed.** A server lost a third of its packets, and was out after 0.9 s. Yet for as long as the loss lasted, the other servers' writes ended only in bursts. One took 3.0 s, against the goal of 2.5.
- **Cause.** That server was the group's gatherer. A server added a second way for its notes only while the first was silent, and dropped it at the first answer. A lossy way stalls and answers in turn, so each stall was waited out anew.
- **Fix.** A gatherer that falls silent twice in 5 s while another way answers is [in doubt](2101-a-distant-gatherer.md), and so is one whose late answer another way has outrun. Writes' notes then take only the other way, so they are not doubled.
- **Test.** `witness::tests::a_gatherer_that_keeps_stalling…`. The fix has not been timed under loss on real processes.

## A fix that was taken back

Commit 024ea861 had the two change places while only the second had a shard in sync. That uses the leader's verdict, and needs no new detector.
`sick_gatherer` ran on four servers in one group, as debug builds side by side on four cores each, with the same seeds. The changed build also kept its former way until the new one had answered. Writes are counted from 3.5 to 6.5 s into the fault.

| the gatherer | | the longest call, s | over 2.5 s | writes a second |
|---|---|---|--:|---|
| loses a third of its packets | as it is | 1.0 to 2.8 | 3 of 10 | 69 to 372, median 170 |
| | changed | 0.9 to 2.0 | 0 of 10 | 267 to 986, median 342 |
| gets a round trip of 900 ms | as it is | 0.4 to 2.4 | 0 of 6 | 383 to 849 |
| | changed | 0.4 to 2.3 | 0 of 6 | 313 to 721 |

That confirms the cause. **But the fix rested on a wrong guess: that a server hears of every shard.** It hears only of its own, and among four servers those show whether the gatherer is in sync.
On twelve, `tests/cases/load/gatherer_is_lost.py` failed, as the notes did not settle on two gatherers. In a large cluster a group lies mostly in one domain, so few members are the gatherer's partners.
