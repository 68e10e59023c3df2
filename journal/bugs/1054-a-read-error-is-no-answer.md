# 1054: `recover` took a read error for a disk that keeps nothing

**Found by** a test of the operator's tools at 54975c0d, case loss/recover_overwrites_a_copy_that_failed_to_read.py.

**How it showed.** A disk failed its reads for some seconds. `--restore-from` put the partner's older blocks over its intact ones, and 256 of 256 acknowledged writes were lost.

**Cause.** A server gave the same answer for an I/O error as for bytes that are absent or rotten.

**Fix.** It answers that it cannot tell, so it counts as silent, and nothing is restored. A copy of the lost version also counts if only the tool's first look saw it.

**Test.** That case.

**Cost.** Beside a sector that stays unreadable, the operator must use `--save` and `write`.

## Wrong bytes in place of errors

A test of this fix had the disk flip bits for a while, and 64 of 64 writes were lost. So the command also refuses while any other disk fails most reads.
The test is loss/recover_overwrites_a_copy_that_read_wrongly.py. On a disk that reads well otherwise, a block that reads wrongly each time still counts as rotten.
