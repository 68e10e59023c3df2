# 814: an export to tape could exit 0 without its end

**Found by** an independent review of 0.4.0, from the code. No tape drive was at hand for the fix either.

**Cause.** A drive reports its last errors when it is closed, which nobody checked. An import began with a read of 8 bytes, which a tape refuses for a longer record.

**Fix.** An export to a character device asks for zero file marks, which by st(4) empties the drive's buffer. An import reads anything but a regular file through a buffer
that holds any record.

That request also kept Linux from writing the closing file mark, which it does only if a write came last. So the export's last request now asks for one mark.
This too was found by reading st(4), and `a_tape_gets_one_file_mark_and_only_at_the_end` checks the requests and no drive.

**What lost.** Checking `close` misses an export to standard output, which the shell closes last.

**Cost.** 8 MiB of memory, and one more copy of a stream's bytes.

**Tests.** `a_backup_is_read_in_whole_records` uses a socket that keeps records apart. `an_export_fails_if_a_tape_drive_cannot_empty_its_buffer` has strace fail the request.
