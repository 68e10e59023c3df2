# An upgrade on a full disk left neither release able to start

**Shown by** starting this build on the directory of release 0.2.0, on an ext4 that was full to the last byte.

**Cause.** The store was converted inside its own reserve, and then `map.seen` needed a new file.

**Fix.** A start that cannot fill its directory's reserve has the store give up to 1 MiB of its own back. The new files take that.

**Test.** `an_upgrade_on_a_full_disk_serves_the_data`.

**Tried against it.** The test let the partner answer while the disk was full. It now reads from the full server alone, and still fails without the fix.

**What failed.** Refusing to start before the store is converted. The coordinators have converted their logs by then, so the old release is no way out.

**Cost.** That much less of the store's 16 MiB, until the disk has room again.

Found by: the review of 317d1f6.
