# 361: a resync's receipts overrun a full disk

**Shown by** a server that was down while another file filled its file system, and while 32 programs each queued 16,384 discards and ended. Back again, it was `disk-hung`, also after a restart or a `volume delete`.
Its partner served all the while. Removing the other file cured it within 15 s. 317d1f6 did the same.

**Cause.** A resync begins by storing the receipts that the newcomer lacks, and does not ask for room. The commit then lies past the file's end.

**Not fixed.** [379](379-marks-overran-a-full-disk.md) spares the receipts that the newcomer has already. To refuse the resync would also keep discards from freeing space on that disk.
To store the receipts only at its end was not tried.

**Test.** `a_full_store_takes_resyncs_that_bring_many_new_receipts` is an expected failure.

Found by: a tester of the fix for 379.
