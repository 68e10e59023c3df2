# More fixes after 0.4.0: their cost, and what was checked

This follows [the first fixes](first-fixes-after-0.4.0.md), which ended at 473bcb1a.

## Cost

`bench --workload larkspur --rate 20k` for 5 s on `up --servers 3`, with the `quick` profile, on 32 cores. Then one server was killed under `--rate 2k`. Three runs of each, in turn:

| | a2ec272c | d7a60970 |
|---|--:|--:|
| a write's median, in µs | 2,087 (1,711 to 2,167) | 2,386 (2,302 to 2,642) |
| a miss's median, in µs | 81 (79 to 84) | 81 (76 to 87) |
| the longest call around the kill, in ms | 88 (72 to 90) | 86 (78 to 90) |

So all fixes since 0.4.0 cost a write 14%. A failover from a silent server was not timed.

## Promises

Two independent tests recorded clients' calls under faults, before the fixes that they led to.

| commit | record | broke |
|---|---|---|
| 473bcb1a | 23 rounds, 7.1 million calls | M3, M4, G4, G5 and G8 by 1027; V9 by 468. 65 held, and their list was not kept. |
| 54975c0d | 13 rounds, 11.7 million calls, with `init`'s layout and faults of whole hosts | N5 by 1036 and 1043; E3 by 1037; F2 by 1044; V9 once, in a burst on one block that took 8.2 s and did not repeat in 15 tries. |

The second record had no loss or wrong answer; its bugs were staged apart. These held in it: P1 to P6, F1, F3, F4, S1 to S4, S7, S8, S10, S11, R1 to R7, C3, L1 to L4, O1 to O4, U1 to U4, D1 to D4,
V1 to V4, V6 to V8, V10, V12, V15, G1, G2, M1 to M3, B2, E1, E2 and E4 to E6. V13 and H2 held in part. It did not try the others.

## Checked at 54975c0d

- PostgreSQL lost none of 118,489 confirmed commits in 162 rounds of crashes, lost hosts, promotions and fail-backs. The three runs that ended well had `wal_recycle = off`, to avoid 1040.
  Two others ended on a stray history file and on a standby that asked for WAL behind its slot. Those resemble stock PostgreSQL's ways, which was not confirmed.
  Later, at 2c5077b8 with `wal_recycle` on, five runs of 20 rounds all ended well, with 79,451 confirmed commits.
- A real 0.4.0 was upgraded under load, taken back, upgraded and finalized: 239,764 calls, none wrong or failed. So were 76 random clusters of earlier releases, with a stop.

## The simulator

Of 100,000 seeds at d7a60970, one was [1057](bugs/1057-a-copy-freed-before-the-repair-was-durable.md). In 13 the cluster did not become healthy in 30 s, with no wrong answer:
19169, 26069, 1000002894, 1000003245, 1000008061, 9000006153, 10000001273, 10000001281, 10000003468, 10000004890, 10000005761, 10000006999, 10000007114.

Four were looked at, and none was traced to the end. In 19169 a lone primary gets no witness after a cold start; the model ends a server's wait only at a fault, which may be the cause.
1000002894 and 1000003245 keep unreadable blocks of format 1. In 10000005761 shards were still changing hands 8 s before the end. All were [traced later](bugs/897-seeds-that-do-not-become-healthy.md#thirteen-more-seeds).

## Not checked

- Many new cases of PostgreSQL and of the coordinators ran two to five times, not 20. So did PostgreSQL's own suites.
- Few of the coordinators' new unit and simulator tests were seen to fail without their fix.
- Nobody has staged an attack on the fixes of 852, 856, 887 to 889, 927, 1011, 1012, 1014 to 1016, 1018, 1022 to 1026 and 1028.

## Tests that a review found weaker

- The simulator batches as real lanes do only in 400 seeds. See [909](bugs/909-a-review-for-every-shard.md). Its map is no longer at version 5.
- `a_restarted_server_waits_for_the_partner_that_it_had_proposed` now passes by 166's wait alone. The simulator still covers nominees.
- `two_unconfirmed_copies_that_differ…` gained a write in e2601ca2, as a disk on which no block reads does not lead again by itself.
- Since 911's fix, no test reaches the refusal of `volume delete` for a server that cannot hear the coordinators.
- Three of the deleted tests of a disk's speed have no heir, and only one fault test in CI has `init`'s shards.

## Leads, from reading

- An heir on an empty directory ends its own wait after a cold start, so 166's old reads may return. Any former holder's `Missed` vouches for a lone CRC, which may widen 115.
- A start believes the coordinators about its last commit before it checks their history. `lost_in` stays set on a server that returns nearly full, so `recover` does not wait for it.
- The NBD gateway's note goes with a runtime directory. After a `restore`, an old note may pass.
- PostgreSQL's leads have been staged, and are bugs 1061 to 1067. One more is true and stays: a block that is lost from the current segment refuses each standby that reconnects.
  It asks for the whole segment, and zeros would overwrite its good WAL. A standby from a new backup follows.
- A `settle` behind a timed-out `take` keeps its frame, as in 928. A second `detach` after one that timed out may give `Superseded`.
- A timeout of the kernel's NBD client would count as its leaving.

## Seen, and not traced

- A cursor that a function opens inside a temporary table's `INSERT` ends a read-only SQLite connection.
- The review's case of 880 took 35.5 s beside a search of seeds, and then 8.4 and 13.7 s. That of 863 ran out of time on a disk, and holds on tmpfs.
  That of 815 no longer holds its order back, since 912's fix gets it past the cut. Those of 834 and 847 need other programs, and were not run on the last build.
