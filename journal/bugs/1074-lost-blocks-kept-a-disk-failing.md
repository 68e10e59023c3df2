# 1074: a disk whose blocks are all lost does not lead until a write

**Found by** simulator seeds 1000002894 and 1000003245. **Open.**

**Cause.** A suspect disk with no sound block is tried with its damaged ones, which never read. Only a block that is written and read back can clear it, and no write or repair has brought one since its start.
Its partner leads meanwhile, and both stay in sync.

**What failed.** In 69cd5920 the trials made a block up, which cleared the disk. A test of that fix on real processes lost 64 of 64 acknowledged writes: the disk was only misreading them,
and [`recover`](1054-a-read-error-is-no-answer.md) goes by the same verdict. So it was undone. A verdict of its own for `recover` would need a new field in the status.

**Tests.** `it_leads_again_with_no_write` is expected to fail. `a_disk_whose_blocks_are_all_lost_counts_as_failing_until_it_gives_a_write_back` holds the verdict.

**A lead, from reading.** A caller's write that reads back clears the verdict in the same way, so `recover` then believes a disk that misreads only its older blocks.
