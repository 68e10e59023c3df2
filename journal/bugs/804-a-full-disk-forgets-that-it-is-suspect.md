# 804: a full disk forgets that it is suspect

**Found by** an independent review of 0.4.0: case loss/full_disk_forgets_that_it_is_suspect.py. [The first form](128-suspect-disks.md#a-full-disk-forgot-its-damage) concerned damaged blocks.

**Shown by** a full XFS on which another program kept appending. The disk turned suspect, and after an orderly restart `ok-to-stop` approved its partner.

**Cause.** Each count went to a new file. The other program took whatever the reserve gave up for that, and the stop only warned.

**Fix.** A start makes `blocks.failures`, and the count is overwritten in place. It lies within a sector, and a damaged one reads as suspect, so it needs no second slot.
Where even that takes space, a suspect disk empties the file, which every release reads as suspect. A stop that still cannot save the count exits with an error and leaves no `blocks.closed`.

**Test.** The case, in tests/cases/fixed.txt.

**Cost.** One more file and sync at the first start. A disk with an empty file cannot be cleared for good until it has room.
