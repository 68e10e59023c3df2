# A slow disk got its shards back

**Shown by** a disk that does 60 operations a second. In one run of three a call waited 6 s.

**Cause.** Five seconds after it crawled, it was resynced and handed its shards. Calls waited for the hand-over, and then 2.25 s for it to be dropped again.

**Fix.** For 60 s after a disk crawled, it asks for no hand-back until it has been prompt for 5 s. Each time that it is not prompt, the 60 s begin again.

**What failed.** At first those 5 s ran beside the probation, in which the disk has no work. So after a short resync it led again at once. They now follow the probation.

**Test.** `a_disk_that_crawled_gets_its_shards_back_only_once_it_stays_prompt`. The case on real processes fails only now and then: its longest call took 2.3 s in the one run before the fix.

**Cost.** A disk that has recovered leads 5 s later. A move that needs it to lead waits until it is prompt.

Found by: the review of 317d1f6.
