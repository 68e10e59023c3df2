# 2407: no round of a replica succeeded 200 ms or more from the source

**Found by** an independent test of replicas in 0.6.0.

**How it showed.** With 220 ms between the sites, every round failed, at whichever site the command ran.

**Cause.** A hold lasts 200 ms, and the cut arrives a round trip after it. The fix of [2310](2310-a-distant-create-blamed-a-primary.md) gave a closed volume a long hold, which mended the command at the source's site. At the other it only refused.

**Fix.** A command whose last three questions each took 150 ms or more prolongs its hold every 50 ms, until the answers are due. It waits for no answer to that. A primary prolongs only a hold that has lasted, so a cut still proves an unbroken one.
`snapshot create` and `volume export` gain the same.

| option | why it lost |
|---|---|
| A longer hold, or one of the length that the command asks for | Writers must go on within 250 ms of the command's death |
| Send the cut right behind the hold | Only a round trip shows that every hold began before any cut |
| A server near the others runs both steps | Servers would need an operator's rights with each other |

**Tests.** `backups/replicate_fails_between_distant_sites.py` in both forms, and the simulator's `a_hold_lasts_while_it_is_prolonged_and_not_once_it_has_run_out`.

**Cost.** One new step, in version 8. A round from afar holds the source's writes for a round trip, and takes two more round trips to learn its distance.

**What is left.** `snapshot create` succeeded from 220 and 300 ms, with one hold each. From 350 ms it failed and blamed a primary, without a hold. By reading, its dial takes three round trips and may last 1 s.
