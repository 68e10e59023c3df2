# 1096: `recover` believed a cleared disk that still misread

**Found by** staging a lead that [1054's fix](1054-a-read-error-is-no-answer.md) had left.

**How it showed.** A disk misread the only current copies of 64 blocks. After a restart and `clear-suspect`, `recover --restore-from` put older blocks over all of them.

**Cause.** Only verdicts on the whole disk stopped the command. A restart and an operator end those, and blocks that are known to be damaged bring no new one.

**Fix.** Rot reads alike each time. So a server reads a copy that fails its checksum for the command once more, and takes other wrong bytes for a read error. That stops the restore, whatever the verdicts.

**Test.** loss/recover_believes_a_cleared_disk.py.

**Cost.** One more read of each rotten copy, for this command alone.

**Left open.** With `flip`, the case's disk gives the same wrong bytes at every read, and it is expected to fail. Every read then has the result that it has on a disk with rotten blocks, which is what the command is for.
Only a write to that very place could tell the two apart, as in [1098](1098-misreads-in-a-start.md), and here it would destroy the only copy. So no rule can refuse one and allow the other.
