# 4330: each round of 0.6.0's `replicate` left a snapshot in a finalized source

- **Found by.** An independent test of the documented upgrade.
- **How it showed.** 25 of 25 rounds left a line marked `deleted`. At a round every 10 s, those fill the cluster's 4,096 places in 11 hours, by arithmetic.
- **Cause.** Version 8 drops a snapshot only on the primaries' proofs, which an older tool cannot show. So its `Drop` changed nothing.
- **Fix.** An older tool's `Drop` of a temporary snapshot needs no proofs if an administrator gives it. The proofs keep an operator from showing anyone later blocks, and an administrator may read those anyway.
  Having the leader fold such snapshots lost: a coordinator has no right to ask a server for that, and should get none.
- **Test.** `tests/cases/run --slow 4330`, and `older_tools::tests`.
- **Cost.** That `Drop` is as safe against a change of primary as it was in 0.6.0, and no safer.
