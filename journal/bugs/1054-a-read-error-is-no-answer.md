# 1054: `recover` took a read error for a disk that keeps nothing

**Found by** a test of the operator's tools at 54975c0d, case loss/recover_overwrites_a_copy_that_failed_to_read.py.

**How it showed.** A disk failed its reads for some seconds. `--restore-from` put the partner's older blocks over its intact ones, and 256 of 256 acknowledged writes were lost.

**Cause.** A server gave the same answer for an I/O error as for bytes that are absent or rotten.

**Fix.** It answers that it cannot tell, so it counts as silent, and nothing is restored. A copy of the lost version also counts if only the tool's first look saw it.

**Test.** That case.

**Cost.** Beside a sector that stays unreadable, the operator must use `--save` and `write`.

## Wrong bytes in place of errors

A test of this fix had the disk flip bits for a while, and 64 of 64 writes were lost. So the command also refuses while any other disk fails most reads.
The test is loss/recover_overwrites_a_copy_that_read_wrongly.py.

## Flash, and a drained server

A later test of the operator's tools found three holes, each of which lost acknowledged writes.

| hole | fix |
|---|---|
| After an error on flash, the disk tier's older bytes were the answer. | The error is the answer. The tool asks for the older bytes apart, so `--save` still gets them. |
| The source was excused from the check for a failing disk, though its flash may have the lost version. | It is not. |
| That check went by `status`, which leaves a drained server out. | It asks every server that may keep a shard, before the question and after it. |
| A test of those fixes found a fourth: a restart, or good reads of new blocks, end the verdict that a disk is failing. | A suspect disk counts too, until an operator clears it. |

The tests are loss/recover_overwrites_a_copy_on_failing_flash.py, loss/recover_overwrites_a_drained_servers_copy.py and loss/recover_overwrites_a_copy_on_a_suspect_disk.py.
The cost is a `clear-suspect` before a restore of many rotten blocks, which three tests of tests/damage/undone.rs now run.

On a disk that reads well otherwise, a block that fails its checksum at each of the command's reads counts as rotten. That is no silent loss: the block is reported as lost, and the operator orders it replaced.
