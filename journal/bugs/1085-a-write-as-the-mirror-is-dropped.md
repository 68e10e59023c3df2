# 1085: a failing disk took a write as it dropped its mirror

**Found by** simulator seeds 4000001491 and 10000002757.

**How it showed.** A primary failed every read, and its mirror was asked to stop. The map dropped the mirror, and the primary ordered another write before it had heard so.
The mirror need not have stored that one, and the primary's disk would not have given it back.

**Cause.** A mirror counted for [1009's rule](1009-a-failing-disk-passes-for-sound.md) until the new entry came, though the primary had itself proposed to drop it.

**Fix.** A mirror that the primary holds to have failed or left no longer counts, there or for [reading a lone write back](1029-a-restart-clears-a-disk-that-spoils-writes.md).

**Test.** `a_failing_disk_takes_no_write_while_it_drops_a_mirror_that_leaves`. It was not run on real processes.

**Cost.** Such a shard's writes begin to wait one proposal earlier.

**Left.** A write that is under way when the mirror dies still commits on the failing disk alone, once that mirror is dropped.
