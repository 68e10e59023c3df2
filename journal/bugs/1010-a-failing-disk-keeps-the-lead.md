# 1010: a failing disk keeps the lead from a restarted partner

**Found by** the test of [801's fix](801-a-dead-disk-puts-its-partners-out.md): case failover/failing_disk_keeps_the_lead.py.

**Shown by** killing the sound partner and starting it 1.5 s later. The failing disk became the only copy in sync of all 256 shards. No loss was seen.

**Cause.** Two tests of "has restarted" differed. The verdict went by the link's hello, and the rule that defers went by the partner's first message. In between, the failing disk proposed itself.

**Fix.** Both go by the hello. A server whose files have gone had the same gap.

**Test.** `a_failing_disk_leaves_the_lead_to_a_partner_that_is_back_from_a_long_stop`, and the case.

**Cost.** None known.
