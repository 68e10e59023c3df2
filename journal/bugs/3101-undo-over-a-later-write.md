# 3101: `recover --undo` put old bytes over a later write

**Found by** an independent test of recovery in 0.6.0.

**How it showed.** Blocks were given up with `--zeros`, written anew, and later discarded, zeroed, cut off by a shrink or rolled back. `--undo` exited 0, and they had the bytes from before the restore.

**Cause.** The undo took a block for unwritten if it had the checksum of the restore's bytes. Zeros come about in many ways.

**Fix.** After its write, the restore has the servers store the version that it got, beside the copies that they set aside. An undo writes only over that version. The word of one server is enough, as only one write can replace the lost version.

| option | why it lost |
|---|---|
| The store notes the first write after a copy is set aside | A former holder gets no write, and a resync may bring a later one first. It would also touch the path of every write |
| Keep the version in a file of the operator's | The undo may be run from another host |

**Tests.** recovery/undo_overwrites_a_later_write.py in its four forms. `a_restore_is_undone_once_its_disk_reads_again_unless_that_is_freed_or_overwritten` now overwrites with zeros, and the store's `tests/aside.rs` takes the version through compactions and crashes.

**Cost.** A new entry on disk, and one more commit for each restored block. A restore that is killed before that, or that 0.6.0 made, is undone only by `--save` and `onecopy write`. A restore that gives the lost version up waits for the finalize.
