# 1009: a failing disk passes for sound

**Found by** the test of [801's fix](801-a-dead-disk-puts-its-partners-out.md): case loss/failing_disk_passes_for_sound.py.

**Shown by** a disk that failed every block but read its bookkeeping. It acknowledged 32 of 32 writes alone, and none could be read afterwards.

**Cause.** All reads shared one record of the last 32. Once every block was known to be damaged, trials read the bookkeeping, and that cleared the disk.
By the same mistake, good reads of old blocks hid a device that failed every new one, and a restart forgot the verdict for good, as reads of damaged blocks do not count.

**Fix.** Stored blocks, blocks that were just written, and bookkeeping each have their own record, which only their own good reads clear. Each then needs a trial that is always to be had:

| in doubt | trial |
|---|---|
| new blocks | The bytes of the last repair, of a lone server's last write, or else of the first block that the lane stored, go to a spare place and are read back. After a failure that waits a second, as the disk may misdirect writes. |
| stored blocks | A sound one. A lane with none goes by the good reads of other lanes and of spare places. With no bytes for those, as after a restart, a suspect disk tries a damaged block. |

**Tests.** In the simulator, with its new faults `FailBlocks` and `FailNewBlocks`: `good_bookkeeping_does_not_clear_a_disk_that_fails_its_blocks` and `good_old_blocks_do_not_clear_a_disk_that_fails_its_new_ones`
fail without `ReadsClearOwnKind`. Two more cover a restart, and a lone disk of bad sectors that must take writes again. The case now acknowledges 0 of 32.

**What lost,** on paper. Ignoring good probes leaves a lone disk of bad sectors without writes for ever. A made-up block for the trial says less than callers' own bytes.
With bytes only from repairs and waiting writes, `a_drain_asks_a_server_that_a_full_list_has_left_out` never ended: a rotten disk had none to clear itself with.
Trying damaged blocks beside the spare place made such a disk fail and recover every second.

**Cost.** A lane keeps one block in memory. A mirror none of whose blocks reads, and that has been given none since its start, does not take over from a primary that is gone.

**Left.** The verdict takes 24 reads, so a lone disk acknowledges writes for that long after its first error, and until some read meets one.
