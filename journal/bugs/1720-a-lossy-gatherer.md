# 1720: A lossy gatherer slows all its group's writes

**Open.** No answer is wrong, and no call was seen to fail or take 5 s.

- **Found by.** The [promise check](../promise-check-14.md), with seed 1414009.
- **How it showed.** A server lost a third of its packets, and was out after 0.9 s. Yet for as long as the loss lasted, the other servers' writes ended only in bursts. One took 3.0 s, against the goal of 2.5.
- **Cause.** That server was the group's gatherer. A server adds a second way for its notes only while the first is silent, and drops it at the first answer. A lossy way stalls and answers in turn, so each stall is waited out anew.
- **Test.** `witness::tests::a_gatherer_that_keeps_stalling…` is expected to fail. The promise check's `sick_gatherer` shows it in some runs.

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

## What is left to try

- The gatherer knows that it is out, so it could turn its members away until it is in sync again. They would then go through the second.
- A member could send by both ways for some seconds after each silence. But that doubles the notes just when the coordinators' links are full, as in [1204](1204-late-notes-multiplied.md), so it needs a run at scale.
