# Two power cuts in successive starts forced a salvage

**Shown by** cutting the power of an idle server twice, each time while its start wrote the heads. A lone survivor then served none of 1,024 blocks.

**Cause.** A start wrote one head, and then seven together. The last of those says that at most one head after it can be torn, which is
false until the six before it are whole. A cut kept the last and tore the six. The next start then tore the only other good head, and the third took
two missing heads for lost commits.

**Fix.** The last head is written alone, once the others are durable. And a start leaves the head after the newest alone if the one after that is
gone, which covers rot and the rings that earlier builds left.

**Tests.** `power_cuts_in_one_start_after_another_need_no_salvage` and `a_start_does_not_tear_the_one_head_that_shows_the_newest_to_be_the_last`.

**Tried against it.** The case holds.

**Cost.** One more sync in a start. Writing all eight one by one would have cost six more.

Found by: the review of 317d1f6.
