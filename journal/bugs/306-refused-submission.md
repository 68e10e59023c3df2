# A passing refusal from `io_submit` ended the server

**Shown by** a preloaded library that failed one submission in 500 with `EAGAIN`.

**Cause.** Any error counted as a failed write, which is fatal. But a refused submission has begun nothing.

**Fix.** After `EAGAIN`, `ENOMEM` or `EINTR`, a write or sync is submitted again a millisecond later, and a read goes to the store's threads.
A refusal that lasts shows as a hung disk. An error that a request itself ends with is still fatal.

**Test.** `a_write_or_sync_that_the_kernel_has_no_room_for_is_submitted_again`.

**Tried against it.** The case holds, with no failed call.

**Cost.** None.

Found by: the review of 317d1f6.
