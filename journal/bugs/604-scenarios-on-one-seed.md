# 604: most scenarios ran on one seed

**How it showed.** On 40 seeds, one broke a promise ([122](122-receipts-after-two-restores.md)), and six missed their set-up or a bound of their own.

**Done.** `SEED=n` gives every scenario other timings. The five that missed their set-up on other seeds now run on 8 or 12.

**Left.** `a_nodes_writes_and_updates_of_a_block_share_commits` and `with_no_witness_in_reach_only_a_pairs_first_write_waits_and_the_floor_catches_up` miss a bound of their own on some seeds. That is a fault of the tests, so it has no row in the README.

Found by: the review of 317d1f6.
