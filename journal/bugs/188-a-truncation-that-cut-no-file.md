# 188: a truncation in PostgreSQL freed pages and cut no file

**How it showed.** A debugger stopped `VACUUM` after it had read the size of the table to truncate. `DROP DATABASE` asked every process to close its files, and the servers were frozen.
With a wait for the lease in the reading of a size, as at 01ee0fc, the file kept its 129 blocks and the volume freed 119. Every later scan failed with "has no place on the volume", after a restart too.

**Cause.** `mdtruncate` cuts only the segments that are still open. The wait served interrupts while the size of the free space map was read, and that request closed the table's own files.

**Fix.** That of [193](193-other-paths-into-a-wrong-directory.md) had already removed it: the storage manager serves an interrupt only on its way to an error. The same steps then left 10 blocks, and all rows.

**Test.** `an_outage_and_a_request_to_close_all_files_do_not_spoil_a_truncation` takes those steps, and fails if the wait is put back. It needs gdb.

**Cost.** A request to close files waits as long as a process waits for the volume.

Found by: a separate check of the clients, by reading.
