# 147: a restore gave a name back to a deleted volume

**How it showed.** A name had passed to a new volume after the backup. After the restore it showed the old one, and 256 of 256 blocks were wrong.

**Cause and fix.** Surveys carried no names. They now carry each server's `map.known` ([146](146-restore-forgets-the-map.md), which has the cost).

**Test.** `a_restore_keeps_names_revocations_and_unfinished_work_from_after_the_backup`.

**Tried against it.** With both servers' file systems full, up to 600 volumes were made and one was shrunk, and every process was killed. The restore kept the volumes and the new size.
A power cut in a write of `map.known` was only read through, and showed no gap.

Found by: the review of 317d1f6.
