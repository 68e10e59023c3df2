# The first fixes after 0.4.0: their cost, and what was checked

## Cost

`bench --workload larkspur --rate 20k` for 5 s on `up --servers 3`, with the `quick` profile, on ext4 and 32 cores. Three runs of each, in turn, in µs:

| | a2ec272c | f30c5782 |
|---|--:|--:|
| a write's median | 1,958 (1,916 to 2,062) | 2,492 (2,404 to 2,648) |
| a miss's median | 116 (112 to 128) | 116 (110 to 124) |

So a write costs 27% more, probably for [the seal](bugs/805-a-pair-waits-for-the-seal-again.md). A failover's cost was not measured: the kill came before the timed part.

## Checked

- 100,000 simulator seeds, on the rules of ab519fdd. One failed: in 9000004537 an `update` waits 5.24 s. It was not traced, and resembles 544.
- All 11 `guard` cases held once, on a debug build with the store's fixes.
- Upgrades from a2ec272c to 45026fe7 under load, with going back and finalizing. Version 6 has gained messages since, which have met no real 0.4.0.
- The [promise check](promise-check-11.md) ran before the fixes.

## Not checked

- Most fixes' cases ran one to three times. Only the new tests of 135, 166, 808, 809, 811, 814, 815, 847, 924, 1001 and 1003 were looped 20 times.
- Many tests for PostgreSQL, SQLite, the store and the coordinators were not run without their fix. 848, 863, 870, 880, 881 and 884 have no test of their own in CI.
  863's case timed out twice with no crash, and 834's was not run.
- An SQLite database shared with 0.4.0's library. A PostgreSQL instance did change builds eight times, both ways, and lost none of 1,959 commits.
- 838's fix puts a trailer in the head's padding without waiting for version 6. By reading, 0.4.0 ignores it.
- Nobody has tried to break the fixes of 166, 815, 847, 850 to 855, 892, 895, 901 to 907, 920 to 929, 1001 and 1003.
- The cases of 896, 898 and 1005 held in CI, with no fix.
- The cases of 812, 813 and 890 need a build of 0.2.0, which CI lacks. The wire's fuzzer decodes only version 5.

## Tests that a review found weaker

- Two of rates.rs pass only with overdue work. 6cd8bbad dropped the disk that is always slow.
- `rot_stays_rot…` no longer has an unreadable block that must move, and two tests of salvage need a zeroed copy.
- `checks_seals: false` also turns off the check of a lone server in four tests. The test of 806 should no longer reach its "AT RISK" branch.
- SQLite's failed_commit.py and volumes.py accept more errors, and read_only.rs reopens before its checks.
- `check_exports` always gives `--size`.

Since then, the first three have been restored. Those of rates.rs also assert the verdict before work is overdue. The disk that is always slow has its test again.
`rot_stays_rot…` has its unreadable blocks, and follows the refused start with a healed disk and with a zeroed copy. A lone server's seals are always checked, and 806's test accepts only `Corrupt`.
The two tests of salvage stay: since [802](bugs/802-read-errors-in-a-start.md) such a store is refused, which they assert too.
The simulator has a plan of its own for failing disks, from seed 10,000,000,000, with bursts of errors and a device that fails only new blocks.

## Leads, from reading

- `restore` begins a membership, which may make an earlier release's floor count as witnessed.
- `needs_comparing` leaves out flawed blocks, so one of 0.2.0 might be served uncompared.
- `stored` lacks the `is_writing` guard of `past_end`. `Nodes::last_resize` is only in memory.
- `await_deletion` may miss a node that only a deposed primary knows. `left_out` may not survive a second survey.
- `status` may say healthy while another file has filled a disk. Writes of 4 KiB cannot mend a lost block over NBD.
