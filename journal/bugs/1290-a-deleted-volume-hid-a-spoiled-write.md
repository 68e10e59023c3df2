# 1290: a deleted volume hid a spoiled write

**Found by** a test of [1029's fix](../reading-writes-back.md), which relies on rule 45 to undo a write that stays spoiled.

**How it showed.** A lone disk spoiled a write, and four writes of another volume waited behind it. That volume was deleted, and the server restarted.
The write's retry was then acknowledged, the version before it was freed, and the block was lost. Without the deletion it read right.

**Cause.** A start undid only the writes that no gap in the versions follows, since release 0.3.0's barriers left such a gap behind writes that it had acknowledged.
A deletion takes its volume's writes off the list, which looks the same. By the code, so do the lost blocks of an import.

**Fix.** A gap within a term counts only on a disk that may still have barriers: one that has blocks, and whose directory was in a version before 6 at its start.

| option | why it lost, on paper |
|---|---|
| Trust any floor that counts as witnessed | `declare-lost` makes it count before the remaining disk has raised it past its barriers |
| Keep a deleted volume's writes on the list, without their bytes | Nothing would take them off in a shard that has left the disk, and an import's lost blocks would still make gaps |
| Put the deletion off until those writes commit | A held shard would keep the space, even on a full disk |
| Fill the gaps from the receipts | A writer that gives up or leaves takes its receipts with it |

**Tests.** loss/deleted_volume_hides_a_spoiled_write.py, and `a_spoiled_write_is_undone_though_a_deleted_volumes_writes_followed_it` with the guard `UndoPassesGaps`.

**Left.** A server with data from 0.4.0 or earlier had the old rule until its first start after `upgrade finalize`. That was [3102](3102-an-upgraded-disk-acknowledged-a-spoiled-write.md).
