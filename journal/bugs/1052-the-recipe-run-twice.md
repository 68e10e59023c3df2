# 1052: the NBD recipe, run twice on one host, destroyed the file system

**Found by** a test that followed docs/nbd.md.

**How it showed.** After a gateway's death the whole recipe was run again, and 26 of 41 synced files were lost.

**Cause.** A second daemon gave a second loop device, so ext4 was mounted over itself.

**Fix.** The recipe's daemon has a `--pidfile`, whose lock refuses a second. Its `mkfs`, which asks nothing without a terminal, runs only on an empty volume.

**What failed.** With `--pidfile` alone, a test of this fix found that the refused daemon leaves a dead mount. So the recipe first looks for one.

**What lost,** on paper. Letting only one process write through an exclusive gateway would break clients that fork, such as fio.

**Test.** `tests/cases/run 1052`, which runs the manual's text. **Cost:** none.
