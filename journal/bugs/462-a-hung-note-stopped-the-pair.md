# A hung note stopped the pair

**How it showed.** The coordinators were down, and writes to one host's place for notes hung. Both data disks were sound, yet all 64 writes and all 64 reads timed out.

**Cause.** Each lane wrote [the note of unwitnessed writes](103-a-witness-for-every-commit.md#a-note-on-each-host) on its own thread.

**Fix.** A thread writes it, as for the floors. The lane waits for that, so the note still precedes the acknowledgement, but for 200 ms at most, well short of what makes its partner suspect it.
Once a wait has run out, the server warns, and no lane waits until the thread has caught up. The thread keeps only each shard's latest position. A late note is behind the disks, so it refuses nothing wrongly.

**Test.** `a_lane_waits_once_for_a_note_that_hangs_and_again_when_it_has_caught_up`.

**Cost.** A thread, and in an outage two switches of thread for each barrier, which were not timed. A file system that is slow, but answers within 200 ms, still delays the lane at each barrier.
Writes that are acknowledged while the note hangs lack it, which is part of 103: `a_note_that_hangs_still_precedes_the_acknowledgement` is expected to fail.

Found by: a separate check of the note, on real processes.
