# A shard was not handed back

**Shown by** the check of the promises, at seed 407002: one shard of 320 was still at its second server after 60 s.

**Cause.** Its log fits seven attempts, 1, 2, 4, 8, 16 and 16 s apart, each called off within about 100 ms. All the late shards shared one link, the busiest.
The conditions for beginning a hand-over were also those for going on, and one is that the link is in no dispute. A busy link is in one again and again, with no verdict.
The logs name no reason, so that it was this condition is inferred. With 64 GB of RAM the listing alone takes seconds, and would seldom have ended.

**Fix** (f8641eb3). A dispute keeps a hand-over from beginning, and only a verdict calls one off. The back-off stays, as each attempt hides the nodes' frames.

**Test.** `a_link_that_lags_now_and_then_calls_off_no_hand_over`.
