# Open bugs in CI, and tests that still hide some

**Expected failures.** Each open bug has a row in the README and a test in `tests/known_issues/cases.txt`. Where a deterministic test can show it,
that is marked `should_panic`, so its fix cannot pass unnoticed. The others are scripts on real processes, which depend on timing. Their runner reports
one that passes or breaks, and fails only if the README and the list disagree, so that chance cannot block CI.

These are faults of the tests, so they have no row in the README.

| bug | done | left |
|---|---|---|
| 601 | See [its entry](601-drain-calls-a-repair-a-loss.md). | `the_replaced_versions_outlast_a_full_disk_and_failing_reads` once failed on four busy cores. Ten runs, five at a time on two cores, did not repeat that. |
| 602 | CI runs seven lane faults and both kinds of damaged disk. The eighth is a case of 425. | It runs one seed of `tests/promises`, `PROMISES_BUSY` only in that case, and no power cut of real processes. |
| 603 | A stop may end as a failover only if the host stalled. A storm excuses `Corrupt` only for a block that a fault has touched. | The plan of single faults has no crawling disk and no link of 200 KB/s. With both, 5 of the first 6,000 seeds had a call wait 5 to 6 s. It still keeps the leader up beside a stalled disk or dropped packets. |
| 604 | `SEED=n` gives every scenario other timings. The five that missed their set-up on other seeds now run on 8 or 12. | `a_nodes_writes_and_updates_of_a_block_share_commits` and `with_no_witness_in_reach_only_a_pairs_first_write_waits_and_the_floor_catches_up` miss a bound of their own on some seeds. |
| 605 | Seeds from 5,000,000,000 on shrink a volume and start servers on outdated maps. The first 20,000 passed. With a primary that lists blocks before it has heard of the shrink, 31 of 1,000 failed. | Restores are checked only on real processes. |
| 606 | A kept copy under a hole counts as saved. | `check/good_copies.rs` counts a copy whose freeing was rightly staged. That can only raise a false alarm, and its seed no longer gets there. |

Found by: the review of 317d1f6.
