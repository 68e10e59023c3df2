# 1008: a crawling disk stays beside a suspect one

**Found by** the test of [801's fix](801-a-dead-disk-puts-its-partners-out.md), which caused it. **Open.**

Writes took 14 s and failed, where 0.4.0 failed over in 1.8 s. `is_worse_than` keeps a disk with eight failed reads, however old, from accusing its partner.
The fix stays, as 801 lost data. Only fresh errors, or an unfinished reread, should silence a disk. Test: failover/crawling_disk_beside_a_suspect_one.py.
