# An election waited for spare connections that had gone silent

**Shown by** dropping the packets of every established connection to the coordinators, as a firewall does that has lost its state, and killing a server. The longest call took about 6 s in 6 of 33 rounds, against 3.8 s at most before there were spares.

**Cause.** The campaign sent its pre-vote on a dead spare, where it used to dial. Spares were discarded only once a probe had waited for 2 s.

**Fix.** None is taken while a probe is overdue, which it is 250 ms after it should have been answered. So the campaign dials.
Discarding them at that point was not chosen: a link that has only turned slow needs them most, and takes over 10 s to replace them.

**Test.** `an_election_does_not_wait_for_spare_connections_that_have_gone_silent`. On real processes the longest call took 2.7 to 3.8 s in 14 rounds.
With only the connections between coordinators dropped it took 1.1 to 1.3 s in four rounds, against 2.5 to 4.1 s. Coordinators that were 540 or 800 ms apart still failed no write.

**Cost.** A request dials if the link's round trip has just grown by over 250 ms.

## A dead connection could become a spare

Raft drops a leader's connections when its term ends. Each was kept as a spare, however long it had been idle, and even after the others had been discarded as dead.
Now only one that has answered in the last 300 ms is kept. `only_a_connection_that_has_just_answered_is_kept_as_a_spare` fails without that.
This was found by reading, and no slow election was traced to it. It costs a dial in the background.

## On slow links

A probe is overdue a round trip and 550 ms after the last answer, and a campaign begins about a second after the last heartbeat. So on a link of over about 350 ms the campaign could come first, and take a dead spare.

**Fix.** A pre-vote goes out on a spare and on a new connection, and the first answer counts. It changes nothing at the voter, so a second copy is harmless. If the new connection wins, the vote uses it too.
Doubting the spares as soon as the leader is silent was not built: a dead leader looks the same, and that election is what the spares are for.

**Test.** `an_election_on_slow_links_does_not_wait_for_silent_spare_connections`, which was expected to fail.

**Cost.** Each pre-vote begins a dial, which is dropped when the spare answers. An election that has to dial over such links is still slow, as in [412](412-a-leader-on-a-slow-link.md).

Found by: a separate check of the fix of [450](450-distant-coordinators.md), which brought the spares in.
