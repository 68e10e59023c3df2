# 1410: a commit was judged after a later fault

**Found by** the simulator's seed 4045: "s1 commits a write alone, though its disk has lost it".

**How it showed.** The mirror's disk lost a write that the primary's kept. It committed with both in sync, and the mirror heard so from the next write. A fault put the primary's disk back 6 ms later, and only then did the check speak.

**Cause.** The check was wrong. It looked at a server's commits only after that server's next timer or disk event, and this one had come with a message. By then the other copy was gone.
Nothing had committed alone: one disk lost the write and the other was replaced, which are two faults.

**Fix.** Commits are judged at the end of the step that notes them. The condition and the dice are unchanged.

**Tests.** The seed is among the regressions. The scenarios of `only_copies.rs` still fail without each read-back.
