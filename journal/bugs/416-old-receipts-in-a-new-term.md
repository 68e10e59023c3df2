# 416: receipts of programs that are long gone held a deep writer after a failover

**How it showed.** 200 programs each queued 128 writes to one shard and closed. A primary was killed 12 s later, and another program's longest write took 5.4 to 5.8 s.

**Cause.** A node that closes never confirms its last writes. Since the fix of [401](401-receipts-behind-a-slow-write.md), a new primary took every receipt for recent for 5 s, and deep writers waited for room.

**Fix.** A primary's heartbeat says up to which version its receipts are old, and a mirror that comes to lead goes on from that. Only committed writes grow old.
For its first 1.25 s a term still takes all for recent, since the old primary may have been cut from its nodes for long before it failed.

**What lost.** Undoing the fix of 401 would again end writes as unknown. A confirmation in `Goodbye` leaves killed programs. A mirror that aged receipts by itself
would know nothing at a hand-back, which follows its resync at once.

**Tests.** `nodes_that_closed_long_ago_do_not_hold_a_deep_writer_after_a_failover` and `nor_after_a_hand_back_to_a_server_that_has_restarted`.

**Cost.** A version in each heartbeat, for each shard. With such receipts, a writer is held to 8 writes at a time for 1.25 s of a new term, and for 5 s after both servers have restarted.

**Left open.** Receipts that programs left in the last 10 s hold a deep writer with no failover at all: 4,096 writes took 9.4 s in the simulator.
`nodes_that_have_just_closed_do_not_hold_a_deep_writer` is expected to fail. A primary could count a node that said `Goodbye` as old, but a full table drops its
oldest writer, which may be one that will retry. Dropping the closed one first needs a new record on both disks. Neither was built.

Letting a writer keep 64 receipts and not 8, out of half of the room that is kept for further writers, was tried. The test took the same 9.4 s, so that limit alone is not what holds the writer.
The cause of that was not traced, and the change was left out.

Found by: a separate check of the clients' fixes.

**Since then.** Once a table is crowded, both disks drop the receipts of the nodes that said `Goodbye`. A mark already stores a whole table, so that needed no new record, and the test passes.
Programs that are killed still leave theirs for up to 10 s.

## Killed writers

A trace of the same scenario with kills showed that the deep writer was not slow but stopped: it ended no write for 8 s.

**Cause.** A crowded shard always has room for a writer's oldest open write. But a refusal cuts the writer's credit to one, and the node then resent some other write at each tick, which was refused again.

**Fix.** A node resends a shard's oldest open write first, and those with equal deadlines in the order called. `nodes_that_were_just_killed_never_stop_a_deep_writer` shows it.

**Left open.** That writer now ends about 250 writes a second until the receipts are old, so its 4,096 still take 9.2 s. `nodes_that_were_just_killed_do_not_slow_a_deep_writer` is expected to fail.

| tried | result |
|---|---|
| 64 receipts and not 8, with no cut in credit, before that fix | 9.1 s |
| a credit of at least 8, after it | 9.3 s |
| that, and a `Resume` at each of the writer's commits | 9.2 s |
| that, and counting only the receipts of its earlier writes against its 8 | 9.2 s, at about 390 writes a second |

A trace shows why. Receipts go only from a writer's oldest open write on, and its blocks' pipelines interleave their numbers, so most of its 8 wait for some refused write.
A larger allowance would be used up by more killed writers. The last two tries were undone.

Dropping the receipts when a connection ends would cost a node that only dials again its "applies once".

## Refused writes kept their numbers

**Cause.** A node confirms nothing from its oldest open write on, and a write that had been refused still counted as open. So its eight receipts were of writes that had long ended.

**Fix.** Once every attempt at a block's writes has been turned away, they give up their numbers, and get new ones when they are next sent. No primary has ordered them, and they were already sent again as first attempts.

**Test.** `nodes_that_were_just_killed_do_not_slow_a_deep_writer` now passes. It was staged only in the simulator. These are the times of 4,096 writes there, with syncs of 1.5 ms:

| killed before | before | with the fix | with a quarter of the free room for each writer, and not eight | with both |
|---|--:|--:|--:|--:|
| 20 nodes with 1,000 writes each | 9.2 s | 2.5 s | 0.2 s | 0.2 s |
| 200 with 128 | 9.1 s | 2.3 s | 9.1 s | 2.2 s |
| 36 with 1,000, one after the other | 9.1 s | 2.4 s | 9.2 s | 2.2 s |

The larger share was undone, as it only moves the limit.

**That fix let a caller starve,** as a test on real processes found: of ten threads that discarded in a loop, one waited 8.1 s, against 0.9 s before. A write with no number never became the oldest.
So one that is turned away a second time now keeps its number. In four rounds of that test the longest call took 0.5 s, and the deep writer's test takes no longer.
`no_caller_starves_behind_its_nodes_discards_in_a_crowded_shard` fails without this. The table is from before it.

**Cost.** A refused write's checksum is worked out again.

## A share of what is left

Eight at a time were too few with syncs of 10 ms. The fault was the step: the first writers could take 1,024 each, and every later one only eight, though 9,000 places were free.

**Fix.** In a crowded table a writer may have one receipt for every 16 free places, as a switch shares its buffer among ports. Dead writers then count as rivals with equal shares, and need not be told from live ones.
The last 4,096 places stay with writers that have fewer than eight, so that deep writers keep no newcomer to one at a time. No format changes, and a primary of an older release only gives less.

| killed before | the next writer's receipts, before | now |
|---|--:|--:|
| 20 nodes with 1,000 writes each | 8 | 301 |
| 200 with 128 or more | 8 | 92 |
| 36 with 1,000, one after the other | 8 | 93 |

**Tests.** `killed_nodes_do_not_slow_a_deep_writer_whose_syncs_take_ten_milliseconds` and `a_writer_gets_a_share_of_a_table_that_others_have_filled`.

**Limit.** A bounded table that keeps every recent receipt must hold some writer back, as in [402](402-receipts-and-an-idle-node.md). The share falls to eight after about 2,500 writers of one shard at once, or 75 in turn that each die with 1,000 writes open, all within 10 s.
