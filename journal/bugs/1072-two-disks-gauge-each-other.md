# 1072: two slow disks kept each other busy for ever

**Found by** simulator seed 9000006153, and five of the seven with a failing disk that [did not become healthy](../more-fixes-after-0.4.0.md#the-simulator).

**How it showed.** After one burst of reads on two disks of 7 ms, ten reads of an idle cluster took 860 ms. Beside a quicker disk, a sound one was put out again and again.

**Cause.** A server reads at depth while its partner's reads queue, to have a fair measure. With several lanes that gave its own disk a queue, so the partner did the same.

**Fix.** A disk whose own reads queue is not gauged. It shows its rate already.

**Test.** `two_slow_disks_fall_idle_once_their_callers_do`. It was not run on real disks.

**Cost:** none known.
