# 1460: a resync made zeros of a lost block

**Found by** the simulator, in one of its first 6,000 seeds with snapshots: "snapshot 7 was cut with 1:96 … and reads" zeros.

**How it showed.** A block had rotted on its only disk, and was then overwritten, so it was kept for its snapshot as lost. A resync began before that write had committed.
Afterwards the snapshot's block read as zeros, on both disks, and nothing listed it.

**Cause.** A resync first copies the uncommitted writes from the log. It took one with no bytes for a discard, though `Record::Lost` has none either. The newcomer then had a sound discard at that version, and the primary's repair fetched it from there.
An import of a salvaged backup writes the same record, so it could have met this too. No release has that record.

**Fix.** Such a write is sent as a missing version, as is any block that a resync cannot read.

**Test.** `a_lost_block_whose_keep_is_under_way_as_a_resync_begins_does_not_become_zeros`, which fails without the guard `LostWriteIsCopiedAsMissing`.
