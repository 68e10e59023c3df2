# 115: a lone page was served on a CRC that could not tell it

**Found by** an attempt to break [the last fix](115-upgrades-refuse.md#what-is-left).

**How it showed.** A disk of 0.2.0 had lost a write that its mirror never got. The slot's last page had the same CRC, as pages do that end in a CRC with a private seed. The upgrade served that page.
It also did if 0.3.0 or 0.4.0 had salvaged the mirror, which then seemed to have missed the write.

**Cause.** A lone copy was trusted unless that one page looked suspicious, and no look at one page shows a private seed.

**Fix.** The old journal does show it. Before a conversion, a server counts the CRCs there. If three blocks have had one, or a block was written again and kept its own, it writes no note of its old partners.
A lone copy is served only if its holder's note names the server that missed it. So in such a store every lone copy waits for `recover`, and so it does in one that an earlier release converted.
That replaced three ways to find the old pair by one, and two files by one.

**Tests.** `nor_is_any_other_wrong_page_served_that_the_mirror_missed` and `one_seed_for_all_pages_shows_and_so_does_one_for_each`.
`the_writes_that_the_mirror_missed_await_recover_if_their_stores_crcs_repeat` and `recover_releases_every_block_of_a_killed_or_deposed_cluster_that_has_one_disk_left` show the way on.

**Cost.** The old journal is read once more. Equal pages look like a repeat, and so does chance among some millions of blocks. So most real clusters that were killed or degraded need `recover`, for the writes that the mirror had missed.

## Options

| option | result |
|---|---|
| Bar every lone copy (a trial of +4 -29 lines) | It closes the bug whole, and frees much code. But [812](812-a-lone-copy-was-barred-for-good.md) is that very behaviour: its cases and the guard of upgrades stop or kill a degraded 0.2.0, and demand that every block reads with no `recover`. The trial was never run against them. |
| Serve a copy only if the journal shows that its slot's last page had another CRC | It is exact, but 0.2.0 sweeps its journal after 256 KiB, which is some thousands of writes. Those cases write more. |
| Bar each block that shares its CRC with one other | By the birthday bound, one store in eight with 32,768 blocks has such a pair by chance. It would also need a stored mark for each block. |
| Bar by the store, on three blocks or a rewrite | Chosen. A rewrite counts only within one term, since a failover gives a retried write a second version. |

## What is left

A wrong page with the right CRC is still served from a store whose journal shows no repeat. That takes chance, at one in 2^32 for a lost write, or a seed for each page with no rewrite since the last sweep, or a store with only two such pages.

Take the disks after a client wrote page P while the mirror was down, and put Q, with P's CRC, in its slot. A client that wrote Q leaves the same bytes on both disks, with no fault.
So any rule serves both or bars both, and 812 demands that the second is served. `nor_one_in_a_store_whose_crcs_never_repeat` is expected to fail.
Barring both takes one change: never write `blocks.pairs`.

The fix was also tried on a real 0.2.0, with one private seed and with one for each page, and a slot put back to its block's version before. With a seed for each page, 0.5.0 served that page and was `healthy`.
This release barred all 8 lone blocks both times, and `recover` released them. That includes the wrong page, which only its content can show.
