# A dead disk puts its sound partners out

Found by an independent review of 0.4.0, case loss/dead_disk_throws_out_the_sound_one.py.

**Shown by** one disk that failed every read. Its partner was `disk-slow` within 3 s, and 1,002 of 1,088 writes were lost.

**Cause.** A failed read counted as work, so the dead disk had the best rate. Its repairs, eight for each shard, swamped the partner. Nothing asked whether the disk that a verdict leaves alone is sound.

**Fix.** Only good reads count in a rate, and a lane asks for about 32 repairs at once. Then, for every verdict:

- A disk that fails now drops no partner, even one that has ended, and leaves the lead to one that has restarted. If it is alone already, it orders no write.
- A suspect disk holds nothing against a better partner that still answers, and keeps none out. A tie goes to the better disk.

**Test.** rigs/sim/tests/sim/damage/failing.rs, with the guards `WorseDiskAccusesNobody` and `FailingDiskNeedsMirror`, and `quick_errors_make_no_baseline`. The simulator told the rules nothing of its reads. It now counts them as the store does, and has serial disks with quick errors.

**Cost.** With a failing disk and its partner away, calls wait, also for the blocks that it could still read.

**Left as it is.** A suspect disk that reads well still takes over from a partner that is gone, as it does after a kill. Otherwise eight failed reads, however old, would end P6 for its shards.
