# 3503: an increment overwrote its own base

**Found by** an independent test of 0.6.0.

**How it showed.** `export DEVICE --since DEVICE` exited 0, and nothing could be imported afterwards.

**Cause.** Nothing compared the two.

**Fix.** The export refuses the same file or tape, and a block device that overlaps the base's. It also reads a device's header, and refuses if that is the base's or that of the backup before it. Only that catches a base that came through a pipe.

**Cost.** A backup further back in the chain is not recognised, as an increment names only the one before it.

**Test.** `tests/cases/backups/increment_overwrites_its_own_base.py`, with `same` and `alias`.
