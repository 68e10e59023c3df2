# Discarding discarded blocks on a full disk stopped both mirrors

**Shown by** filling the disks of a volume with 524,288 discarded blocks, and discarding those again. Reads stopped too, and a restart did not help.

**Cause.** Such a discard adds to the journal and frees nothing. Only a compaction wins that back. Its room was reckoned from the slots in use, which
leaves out discarded blocks, and it began only at a length that the reserve could not hold.

**Fix.** The store keeps room for repeating its whole index, and compacts early once the journal has used up the reserve.
A disk tier that has no room takes only discards of blocks that it lists, since any other would make its index grow.

**Tests.** `a_full_store_with_many_tombstones_takes_discards_that_free_nothing_without_end` and
`a_disk_tier_with_no_room_takes_the_discards_that_free_some_before_any_other`.

**Not taken.** The primary could answer such a discard with the block's present version. That covers one kind of entry, and would let two
conditional discards succeed on one version.

**Tried against it.** The case holds. But a store that an earlier build filled can have more tombstones than room to repeat them, and its journal still ran out.
Now the last 32 slots of a full store are for discards that free a slot. A primary fails the others as "disk full". A mirror leaves at one, and passes it over in a relief.
That alone failed: the journal took slots ahead for 16 pages, past the file's end, and then waited for those. It no longer does that without room.
`a_store_that_an_earlier_release_filled_has_room_for_the_discards_that_free_some` and the simulator's `damage::full_journal` show it.

**Cost.** The file keeps about 70 bytes free for each block that was ever written, or 1/128 of its slots if that is more.

Found by: a test of full disks under real servers. The remainder, by an attempt to break the fix.
