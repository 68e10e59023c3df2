# 812: a lone copy from 0.2.0 was barred for good

**Found by** an independent review of 0.4.0, in six cases that upgrade a real 0.2.0.

**How it showed.** Intact blocks, up to a whole volume, failed their reads until `recover`. It took a mirror that was down under 0.2.0, and then a restart in its resync,
a shard of which it had no block, or a move before it came back. A few passing read errors did it even to a healthy pair.

**Cause.** There were two.

- A copy that seemed to be alone got the same lasting mark as two that differ. But being alone is a guess about other disks, which a failed read or a late server makes wrong.
  [Earlier fixes](115-the-second-copy.md) had each made that guess a little more careful.
- A disk guessed from its unconfirmed blocks whether it was the original, which may say that a write never reached it. And only the present partner's word counted.

**Fix.** Nothing is barred for being alone. The primary lists such a block as damaged, and as lost once nobody is left to ask, like any that it cannot read.
So the search for damaged blocks goes on asking every holder, and the block comes back when one has an equal copy, or says that it missed the write. Only two copies that differ are disputed.
The message that barred another's copy is no longer sent, and two guards went with it. `blocks.converted` lists the shards that a store held in format 1.

| option that lost | against |
|---|---|
| Bar later: after minutes, and never while the partner has missed writes | More constants, and a longer fault still bars for good. |
| A new cause of damage for "alone" | A new format of the store, which could not be written before a finalize. |
| One mark for the whole store | A third server that is given the shard would vouch for a copy whose mirror's disk is lost. |
| Accept every lone copy that its CRC tells apart | Serves [wrong pages with a private seed](115-upgrades-refuse.md). |

**What failed.** The first `blocks.converted` had a record before the conversion, for which a full disk has no room, and the server did not start. It is now empty until then, and no start depends on it.
The first fix also failed reads at once when the only partner was declared lost, even while that was starting again. They wait as before, until some server has answered. `an_upgrade_on_a_full_disk_serves_the_data` showed both.

**Also.** `needs_comparing` skipped its look-up if the shard counted no unconfirmed block, and one with a flaw counts only as damaged. It now looks in both cases.
That could have served an uncompared page only beside a write under way, but the fix keeps such flaws, so `a_wrong_page_does_not_repair_a_rotten_copy` depends on it.

**Tests.** In the simulator: `so_they_do_if_some_reads_fail_for_a_while`, `nor_do_such_reads_cost_a_block_that_both_disks_have`, `missed_writes_reach_a_mirror_that_has_no_block_of_the_shard`
and `and_the_server_that_has_taken_its_place_if_it_starts_late`, which covers `add-server --replaces`. On real servers: `the_missed_writes_reach_a_mirror_that_had_none_though_it_restarts`.

**Cost.** While a partner's disk fails its reads, uncompared blocks show as lost and their reads fail, where some used to wait. A mirror's lone copy stays `blocks-uncompared` until `recover`.

**Left.** Blocks that 0.3.0 or 0.4.0 has barred still need `recover`. Those releases kept no list, so in a store that they converted only the shards with unconfirmed blocks count.

## Why the simulator missed it

Its check of good copies excused any block of format 1 that was alone or disputed, once a read of it had failed or a server had been given up. It now goes by the bytes: a block may stay lost only if
one intact copy is left, and either no converted disk missed the write, or the CRC cannot tell the page, or a wrong page contradicts it. The excuse for a released server is gone, as a lone copy now stays a good one.
The others that remain, for a server that is given up or cloned, let a read fail meanwhile, and no longer let a block stay lost. 24,000 seeds passed with conversions made four times as frequent.
