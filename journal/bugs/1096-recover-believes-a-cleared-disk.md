# 1096: `recover` believed a cleared disk that still misread

**Found by** staging a lead that [1054's fix](1054-a-read-error-is-no-answer.md) had left.

**How it showed.** A disk misread the only current copies of 64 blocks. After a restart and `clear-suspect`, `recover --restore-from` put older blocks over all of them.

**Cause.** Only verdicts on the whole disk stopped the command. A restart and an operator end those, and blocks that are known to be damaged bring no new one.

**Fix.** Rot reads alike each time. So a server reads a copy that fails its checksum for the command once more, and takes other wrong bytes for a read error. That stops the restore, whatever the verdicts.

**Test.** loss/recover_believes_a_cleared_disk.py.

**Cost.** One more read of each rotten copy, for this command alone.

## A disk that misreads alike each time

With `flip`, the case's disk gives the same wrong bytes at every read. Every read then has the result that it has on a disk with rotten blocks, which is what the command is for.
Only a write to that very place could tell the two apart, as in [1098](1098-misreads-in-a-start.md), and here it would destroy the only copy. So no rule can refuse one and allow the other.

**Fix.** The mistake can be undone. Before it writes a block, `recover` has every holder set its copies aside, and waits until that is durable. A copy that is set aside keeps its slot, with its checksum, outside the index.
So writes, resyncs, moves and the tiers go on as before, and none of them frees it. In the store it is a pin, as a read has, and one entry in the journal. `--undo` writes a copy back only over the restore's own bytes.

| option | why it lost |
|---|---|
| Demand `--accept-data-loss` for an older copy | The operator would give it, and the blocks would be as lost |
| Save the failing copy to a file | What can be read just then is the wrong bytes |
| Keep it as a replaced version that never commits, with no new entry | A resync's copy frees those, a start takes them for writes in doubt, and they hold their blocks on flash. 0.5.0 would misread it too |
| Every write over a damaged block keeps the copy | A former holder gets no write, and frees its shard. Ordinary repairs would leak space |
| Move it to a hidden volume | The two disks' digests would differ, and a resync would erase it |

**Tests.** The case with `flip`, which now fills the disk with new writes, kills both servers and undoes the restore. `a_restore_is_undone_once_its_disk_reads_again_unless_that_is_freed_or_overwritten`, and the store's `tests/aside.rs`.

**Cost.** 8 KiB for each copy, and one more commit for each restored block. 0.5.0 cannot read the entry, so a cluster that is not finalized refuses to restore an older version.

## It still took no more than `--yes`

A review of the changed tests saw that the case with `flip` now passed only because it ran `--undo` before it judged. So the first option of the table was added after all, beside the undo:
a block whose chosen copy is `older` is left as it is, unless the operator gives `--accept-data-loss`. The refusal says that a misreading disk looks the same, and what to try first. The other blocks of the run are restored.

**Tests.** With `flip` the case judges with no undo. With `flip accept` it is as before, and with `accept` it shows that the flag gets past no read that differs.
The other cases of `recover` give the flag, so that they still reach the checks that they are about.

**Cost.** A script that restores older copies needs the flag.

**What is left.** No read tells the two disks apart, so an operator who gives the flag can still be wrong, and must then undo. A copy stays on its own disk, and goes with that. `onecopy write` and a database's own writes replace a lost block for good, as they would a sound one.
