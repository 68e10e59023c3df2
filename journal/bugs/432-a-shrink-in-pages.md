# A shrink stalled its lane

**Shown by** shrinking a volume over millions of discarded blocks, which made 160 to 288 failovers.

**Cause.** To find a page of blocks with data past the end, one event walked over every discarded block before them. Each discard of the shrink made the next walk longer.

**Fix.** `PastEnd` has a cursor, and discarded blocks count towards its page, as in `Stored`. The command moves the cursor only past a page that has no data. No data can come to lie behind it:
a primary answers only once it knows the new size and has no write past it under way, and a shard that changes its primary is visited again.

**Test.** `discarded_blocks_end_a_page_and_hide_no_data_from_a_shrink`. With a million blocks, the case made 80 failovers before and none after, and its longest write went from 1.27 s to 0.07 s.
With its own three million it did not finish writing them in its time, on a busy machine.

**Cost.** A field on the wire, and a round trip for each 1,024 blocks that were ever written past the end. A page with data is asked for twice.

Found by: the review of 317d1f6.
