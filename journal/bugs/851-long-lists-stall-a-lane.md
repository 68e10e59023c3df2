# 851: Long lists of shards stalled a lane

- **Found by** an independent review of 0.4.0, case security/readonly_questions_stop_every_volume.py.
- **How it showed.** Another volume's writes took up to 14 s.
- **Cause.** `WhoLeads` and `Attend` searched their lists once for each shard, and a round had no bound in time.
- **Fix.** The lists are cut to the number of shards and made sets. A limited credential gets 5 ms of a round.
- **Test.** That case.
- **Cost, and what is left.** A clock read for each frame of a limited credential, not measured. One frame's decoding is not cut short.
