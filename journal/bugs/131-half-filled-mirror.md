# A barely refilled disk passed for an outdated mirror

Three seconds into a refill the only current server died. `declare-lost --accept-data-loss` promised to lose "the writes since it left", which were none,
and about 7,400 of 8,192 blocks read as zeros. It asked for `--force` only while the partner's disk was wholly blank.

It now asks for it whenever that copy is incomplete, and then says that any block may go. It looks at the disks again after its question.

Test: `a_disk_that_is_being_refilled_is_no_outdated_mirror`.

Cost: an old disk whose resync had begun needs `--force` too. It is a mix of two ages, and nothing tells it from a new one.

Tried against it: the first case was run again on real processes, and held. Reading the fix showed no way round it.

Found by: the review of 317d1f6.
