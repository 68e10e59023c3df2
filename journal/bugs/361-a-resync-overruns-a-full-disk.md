# 361: a resync's receipts overrun a full disk

**Shown by** a server that was down while another file filled its file system, and while 32 programs each queued 16,384 discards and ended. Back again, it was `disk-hung`, also after a restart or a `volume delete`.
Its partner served all the while. Removing the other file cured it within 15 s. 317d1f6 did the same.

**Cause.** A resync begins by storing the receipts that the newcomer lacks, and does not ask for room. The commit then lies past the file's end.

**Decision** (63f4303e). A disk that is 99% full notes a resync's receipts as forgotten, and cannot end that resync. It still gets the discards that free space. Its copy is incomplete,
so only a merge after a loss could use it, and a retry then gets "outcome unknown".

| option | why it lost |
|---|---|
| Refuse the resync | It would also keep discards from freeing space on that disk. |
| Store the receipts at the resync's end | Not tried. It changes every resync for the sake of a full disk. |

**Tests.** The simulator's `a_disk_that_filled_while_it_was_down_gets_the_discards_and_none_of_their_receipts` fails without the guard. A test of the store shows that it calls itself nearly full in time.
On real processes, a full server that returned after 32 such programs was `disk-full` and not hung; that script was not run on the old code.

Found by: a separate check of the fix for 379.
