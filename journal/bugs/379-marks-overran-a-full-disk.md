# 379: marks overran a full disk

**Shown by** a pair with full disks, on which ended programs had left many receipts. The coordinators were down for 12 s while a node discarded. The discards failed in 6 of 6 runs, and one server or both stayed
`disk-hung`. Where both did, no restart and no `volume delete` ended it. No answer was wrong. 317d1f6 passed, as it had no barriers.

**Cause.** The store wrote each mark as the shard's whole state, with up to 600 KB of receipts, and with no check for room. Two barriers on each of 16 shards took more than the reserve.
That commit then lay past the file's end, and nothing could free space without a commit. A new term's mark and a resync's could do the same.

**Fix.** A mark's entry names only the writers whose receipts it changes. A barrier and a term's mark change none. To order no barrier on a full disk would have stopped discards in an outage, and left the other marks.

**Test.** `a_full_store_takes_marks_however_many_receipts_their_shard_has` fails without the fix. The first case then passed 3 of 3 times.

**Cost.** Format 3 has one more [kind of entry](../../docs/disk-format.md), which earlier builds cannot read.

**Limit.** A [compaction](360-a-compaction-overran-a-full-disk.md) and a [resync](361-a-resync-overruns-a-full-disk.md) had the same fault.

Found by: a separate check of the core, on real processes.
