# 3203: A leader behind a blinking link put the sound servers out

**Partly fixed.** On crowded cores it still happens, in about one spell of 15 where it was one of three.

- **Found by** a test of grey faults on 0.6.0.
- **How it showed.** The link of the leader's host was down for 200 ms and up for 50. In one spell of three, the server on that host went on alone with up to 172 of 256 shards, and calls took up to 12 s.
- **Cause.** One echo from a majority made the leader fit to judge. Under TCP's back-off, one connection gets through while another waits for seconds, so the sound server looked silent. Enough heartbeats passed to prevent an election.
- **Fix.** Each echo follows a small request. Distance delays both alike and a lost packet only one, so a difference of 150 ms is a stall. A silence counts only if the echoes were steady throughout it, and for 500 ms before.
  That is asked only while a sound majority could do without the leader. Otherwise jitter on all links would prevent every failover.
  A leader whose links to a majority keep stalling hands the lead over. Waits are counted in ticks, so its own pauses are no stalls.
- **Tests.** `a_leader_whose_link_blinks_holds_no_silence_against_a_server`, `a_leader_whose_link_blinks_makes_way`, and `blinking_leader_puts_the_sound_servers_out.py`, which stays an expected failure.

## What failed

The first version asked for steady echoes only if the far server had sent no report lately. But its reports did get through, while the leader's answers did not, and it was still found silent in 4 spells of 11.
The second asked for steady echoes only up to the start of the dispute, and two lucky ones were enough in 1 spell of 5. Echoes now follow each report of a failed link.
The first also counted a stall only once it had ended, and so was never seen to resign before an election or a plea had moved the lead.
Resigning after any answer made a leader that had just become distant resign before its spare connections were trusted again, and so later in effect. `a_very_distant_leader_makes_way_after_one_slow_probe` showed that in 7 seeds of 500. It now resigns only after a prompt answer.

Verdicts that rest on what both ends report need no steady echoes. Otherwise a leader on a lossy host could not put its own host's server out.

## What is left

| version | cores | spells in which the wrong server went on alone | the longest call |
|---|---|--:|--:|
| steady echoes are always demanded | three, shared | 0 of 22 | 3.9 s |
| only beside a sound majority, as now | four, with other tests or a second cluster | 2 of 29 | 16.5 s |
| the same, with a stall measured against the usual wait, and an heir that stays fit through one slow answer | four, with three clusters and a simulator | 2 of 50 | 9.0 s |

The third showed no clear gain, and was not kept. The logs do not name a verdict's evidence, so the cause of the rest is not known.
The likeliest is the exception for a leader without fit heirs. A follower counts as fit for 4 s after an answer that says so, and behind a blinking link such answers are scarce.
The first version has no such exception, but by reading it would prevent every failover for a silence while all links jitter.
Next, log the evidence, let an heir's fitness stand until it answers otherwise, and have a leader that has resigned judge nothing.
