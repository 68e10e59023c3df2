# 175: a pair undid writes that an earlier release had acknowledged

**How it showed.** 317d1f6 was killed just after its acknowledgements. One disk spoiled 16 of those writes, and the other was put back to before them. After the upgrade, 6 read as their older versions, with no error.

**Cause.** The undo of [112](112-one-disk-spoils-an-unacknowledged-write.md) takes a write past the floor and the barriers for unacknowledged. An earlier release needed neither, and only a lone server asked whether its store has barriers.

**Fix.** A pair asks too, before it undoes a sealed write. On real processes no old block was then served if the kill came 20 ms or more after the acknowledgements. One within 5 ms still gave some.

**Test.** `a_pair_undoes_no_sealed_write_that_an_earlier_release_acknowledged`.

**Cost.** Such writes need `recover` even if they were never acknowledged. That, and what is left, are under 112.

Found by: an attempt at the rest of 112.
