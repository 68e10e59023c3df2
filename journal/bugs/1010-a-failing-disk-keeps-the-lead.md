# 1010: a failing disk keeps the lead from a restarted partner

**Found by** the test of [801's fix](801-a-dead-disk-puts-its-partners-out.md). **Open.**

It became the only copy in sync of all 256 shards, in 2 of 2 restarts. No loss was seen. Test: failover/failing_disk_keeps_the_lead.py.
