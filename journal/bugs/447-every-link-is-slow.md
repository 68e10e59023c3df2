# The lead went round among equally slow coordinators

**Shown by** putting three coordinators 340 ms apart, and killing a server under steady writes. The longest write took 10 to 20 s, or 7 to 12 s with one coordinator dead.

**Cause.** Since [412](412-a-leader-on-a-slow-link.md) a leader with no prompt majority resigned to any voter, once in 30 s. At that distance a transfer leaves no working leader for 5 to 13 s.

**Fix.** A probe's answer now gives that voter's round trip to a majority. The leader resigns only to one whose time is under three quarters of its own.
The longest write then took 3.4 to 4.1 s, in five runs of the two cases.

**Not taken.** Resigning only to a prompt heir would keep a leader at 850 ms, which commits nothing, beside two that are 340 ms apart and could.

**Tests.** `a_leader_stays_when_every_link_is_as_slow_as_its_own` fails without the fix. `a_leader_makes_way_for_a_slow_heir_that_is_much_nearer_to_a_majority` covers the other side.

**What that broke.** A leader at 480 to 700 ms, which may commit nothing, stayed for ever beside two that were 430 or 480 ms apart. A first fix, to resign if only the heir is within Raft's lease of 600 ms,
could not cover the lower figures. Over 400 ms, a leader now resigns to any voter once in 30 s, as before. That did not bring the failovers back: see [450](450-distant-coordinators.md).
`a_leader_that_cannot_commit_makes_way_for_an_heir_that_just_can` shows that. In 5 of 24 seeds the slow one won the next election too, and kept the lead for another 30 s or more, which is left under 412. The fix of 450 has since moved both limits.

**Cost.** The answer to `Probe` has a new form. A leader at 300 to 400 ms may keep the lead beside a slightly nearer heir.

Found by: a separate check of the fix.
