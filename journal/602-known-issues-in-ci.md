# Open bugs in CI, and tests that still hide some

**Expected failures.** Each open bug has a row in the README and a test in `tests/known_issues/cases.txt`. Where a deterministic test can show it,
that is marked `should_panic`, so its fix cannot pass unnoticed. The others are scripts on real processes, which depend on timing. Their runner reports
one that passes or breaks, and fails only if the README and the list disagree, so that chance cannot block CI. Those of 424, 426 and 430 show their bug only in some runs.

**Still to do.** These are faults of the tests, so they have no row in the README.

| bug | what |
|---|---|
| 601 | `the_replaced_versions_outlast_a_full_disk_and_failing_reads` once failed on four busy cores. Ten runs, five at a time on two cores, did not repeat that. |
| 602 | CI runs only one of the eight lane faults, as an expected failure. It runs no second damage setting, no other seed of `tests/promises`, and no power cut of real processes. |
| 603 | "A stop needs no failover" is retried until it holds. The simulator's plans still exempt slow disks, narrow links and a leader's failure from the 5 s. |
| 604 | Most scripted scenarios run on one seed. Of 309 on six other seeds, seven missed their set-up or a bound of their own, and none broke a promise that it should keep. Three of them now run on eight seeds. The rest are `an_unreadable_write_is_not_undone_for_a_mirror_that_was_set_back`, `after_both_restart_the_disk_that_is_further_ahead_leads`, `a_nodes_writes_and_updates_of_a_block_share_commits` and `with_no_witness_in_reach_only_a_pairs_first_write_waits_and_the_floor_catches_up`. |
| 605 | The main simulator never restores, shrinks or starts on an outdated map. |
| 606 | `check/good_copies.rs` counts a copy whose freeing was rightly staged, and `check/durability.rs` ignores a kept copy under a hole. |

Found by: the review of 317d1f6.
