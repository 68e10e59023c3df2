# 4220: a shared gateway that was cut from one rack was overlooked

**Found by** an independent test of the fix of [4200](4200-a-shared-gateway-polled-every-lane.md). No release had it.

**How it showed.** A gateway with `--shared` was cut from 48 lanes of 144. A default gateway then attached, and the first one's writes failed, in 7 rounds of 10. Nothing was lost.

**Cause.** It told one lane each 100 ms, whether or not that answered, and a lane forgets a sharer after 3 s.

**Fix.** It tells all primaries once none has answered for about half a second, by the rule that a holder has for its lease.

**Cost.** A sharer beside a dead server of many lanes, or with a round trip of over half a second, asks them all more often.

**Tests.** `attachments::a_sharer_that_reaches_one_primary_of_many_is_still_met` in the simulator, and `tests/cases/run --slow 4220`.
