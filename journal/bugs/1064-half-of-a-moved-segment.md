# 1064: Half of a segment from before a `move` was archived

- **Found by.** Reading the code after 0.4.0's fixes. The case then staged it.
- **How it showed.** A rebuilt standby with `archive_mode = always` archived a segment that ended early.
- **Cause.** The standby had fetched the whole segment, and its `.ready` was stored. A start removed that mark only from segments of which the log had a piece.
- **Fix.** It also removes it from moved segments whose end recovery has yet to pass. Replay marks them again.
- **Test.** `tests/cases/run 1064`, which fails without the fix.
- **Cost.** None.

## On a timeline that was left

- **Found by.** A test of that fix, with `archive_mode = always`, a recovery to the middle of a segment, and a lost host.
- **How it showed.** The old timeline's segment was archived under its full name, cut off at the target.
- **Cause.** The start took the half file's `.ready` away, and a checkpoint marks every old segment that has no status.
- **Fix.** If `pg_control` is past that timeline, the start marks such a file as done. One that still has its rest stays due.
- **Test.** `pg_half_of_a_left_timeline_is_archived.py`, which fails without the fix.
- **Cost.** That archive lacks the segment. The new timeline's first file has all of it that was replayed.

## In a recycled file

- **Found by.** A reading of that fix. The case then staged it, by putting an older segment under the name.
- **How it showed.** The half was archived under its full name again.
- **Cause.** Any byte but zero past the log's end counted as the file's rest, and a recycled file has old WAL there.
- **Fix.** The rest counts only if the last page has its own address, or whole records lead to a switch.
- **Test.** `pg_half_of_a_left_timeline_is_archived.py` with `recycled`, which fails without the fix.
- **Cost.** None.

## A lead that was no bug

Recovery marks a segment `.ready` before the volume has its end. But it has told the agent of that WAL by then, and the archiver waits until all such WAL is stored before it takes a file.
If the host is lost in between, the next start withdraws the mark as above. This was read, not staged.
