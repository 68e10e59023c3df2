# 468: a server with a lossy link keeps its shards for a while

**Shown by** four servers under 1,200 calls a second, one of which lost 40% of its packets. In 1 of 10 runs, calls took up to 5.8 s, and in the check of the promises one write took 6.5 s.
No call failed, and no answer was wrong. 317d1f6 was worse, with up to 12.3 s.

**Cause.** Each connection backs off on its own, and each lane's link had to fail before its lane could drop the server. That is slowest at a loss of about 28%.
In the one spell that was traced, the links failed 2.5, 3.5, 4.25, 6 and 7.25 s after the loss began, and a write took 5.5 s.

**Partly fixed.** Once a server is out for its lag, links that only lag get that verdict too. `a_server_that_is_out_for_its_lag_is_out_on_the_links_that_only_lag_too` fails without that.

| longest call of a spell, in 44 spells at 27 to 41%, side by side | mean | worst |
|---|--:|--:|
| before | 2.4 s | 5.5 s |
| now | 2.0 s | 4.2 s |

**Cost.** A wrong verdict may cost the resync of more shards.

**The rest.** Nothing bounded the time until the first link failed, while nodes had long voted against the server. Now a link that the network has held up twice is judged at once. See [early verdicts](../early-verdicts.md#a-delay).

**Test.** `tests/cases/failover/lossy_server.py` failed in 2 of 4 early runs. In the simulator, `a_server_whose_connections_keep_stalling_is_out` fails without the fix.

Found by: the check of the promises under load.
