# 1008: a crawling disk stays beside a suspect one

**Found by** the test of [801's fix](801-a-dead-disk-puts-its-partners-out.md), which caused it: case failover/crawling_disk_beside_a_suspect_one.py.

**Shown by** writes that took 14 s and failed, where 0.4.0 failed over in 1.8 s.

**Cause.** A disk with eight failed reads, however old, could not accuse its partner.

**Fix.** Only fresh errors or an unfinished reread silence it. Errors are fresh until every lane has had 128 good reads in a row, which trials supply. A tie still goes to the disk that is not suspect.

**Test.** `a_suspect_disk_puts_a_crawling_partner_out_only_if_its_errors_have_ended`. In the case, the longest write took 2.2 s.

**Cost.** A suspect disk makes up to 128 reads for each lane after a start or an error, at 20 a second. One that reads well may be left alone by a crawling partner, as by one that has ended.
